package dev.keymine.common;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * A failure with an {@link ErrorCode}. Its {@link Failure} and its message survive transport
 * between nodes.
 */
public class KeymineException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final Failure failure;

  public KeymineException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public KeymineException(ErrorCode code, String message, @Nullable Throwable cause) {
    this(Failure.ofCode(code), message, cause);
  }

  public KeymineException(Failure failure, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.failure = failure;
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
    return failure.code();
  }

  public Failure getFailure() {
    return failure;
  }

  /**
   * Names {@code peerId} as the origin of an {@code UNAVAILABLE} that names none yet, so that the
   * caller of a handler does not take the handler's node for unresponsive. Returns any other
   * failure unchanged.
   */
  public KeymineException attributeToPeer(String peerId) {
    return getCode() == ErrorCode.UNAVAILABLE && failure.peerId() == null
        ? new KeymineException(
            new Failure(ErrorCode.UNAVAILABLE, peerId, null), String.valueOf(getMessage()), this)
        : this;
  }
}
