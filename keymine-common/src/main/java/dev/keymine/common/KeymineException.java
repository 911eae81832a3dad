package dev.keymine.common;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * A failure with an {@link ErrorCode}. The code and the message survive transport between nodes.
 */
public final class KeymineException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  public KeymineException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public KeymineException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  /** Classifies any failure, unwrapping the wrappers that futures add. */
  public static KeymineException from(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof ExecutionException || failure instanceof CompletionException)) {
      return from(cause);
    }
    if (failure instanceof KeymineException known) {
      return known;
    }
    ErrorCode code = ErrorCode.INTERNAL;
    if (failure instanceof InterruptedException || failure instanceof CancellationException) {
      code = ErrorCode.CANCELLED;
    } else if (failure instanceof OutOfMemoryError) {
      code = ErrorCode.MEMORY_EXHAUSTED;
    }
    return new KeymineException(code, failure.toString(), failure);
  }

  public ErrorCode getCode() {
    return code;
  }
}
