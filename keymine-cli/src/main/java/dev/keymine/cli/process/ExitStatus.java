package dev.keymine.cli.process;

import dev.keymine.common.ErrorCode;

/** The exit statuses of {@code keymine}. */
public final class ExitStatus {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;
  public static final int BAD_USAGE = 2;

  /**
   * A partial result that did not reach the requested {@code --max-lhs}, or a backup that omits a
   * lost result.
   */
  public static final int PARTIAL = 3;

  /** A comparison found a difference. */
  public static final int DIFFERENT = 4;

  /** The reader closed standard output; the status of a process that SIGPIPE terminates. */
  public static final int BROKEN_PIPE = 141;

  private ExitStatus() {}

  public static int fromErrorCode(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, INVALID_INPUT, LIMIT_EXCEEDED, NOT_FOUND, CONFLICT -> BAD_USAGE;
      default -> FAILURE;
    };
  }
}
