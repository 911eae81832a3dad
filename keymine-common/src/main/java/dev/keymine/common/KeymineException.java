package dev.keymine.common;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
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
    // The class of an unexpected failure helps to find the bug.
    boolean isExpected =
        code != ErrorCode.INTERNAL
            || failure instanceof IOException
            || failure instanceof UncheckedIOException;
    return new KeymineException(
        code, isExpected ? describeCause(failure) : failure.toString(), failure);
  }

  /**
   * Returns the cause of {@code failure} for users: without the name of a Java class, unless
   * nothing else is known.
   */
  public static String describeCause(Throwable failure) {
    Throwable cause = failure.getCause();
    String message = failure.getMessage();
    if (cause != null && (message == null || message.equals(cause.toString()))) {
      return describeCause(cause);
    }
    // Every job cancels some task, and the first use of a pattern switch takes several
    // milliseconds.
    if (failure instanceof InterruptedException || failure instanceof CancellationException) {
      return "cancelled";
    }
    return switch (failure) {
      case NoSuchFileException _ -> "no such file or directory: " + message;
      case AccessDeniedException _ -> "permission denied: " + message;
      case FileAlreadyExistsException _ -> "file exists: " + message;
      case NotDirectoryException _ -> "not a directory: " + message;
      case DirectoryNotEmptyException _ -> "directory not empty: " + message;
      case UnknownHostException _ -> "unknown host: " + message;
      case CharacterCodingException _ -> "invalid text encoding";
      case OutOfMemoryError _ -> "out of memory: " + message;
      case Throwable _ when message != null -> message;
      case EOFException _ -> "the data ends early";
      case ConnectException _ -> "cannot connect";
      case ClosedChannelException _ -> "the file or connection is closed";
      case TimeoutException _ -> "timed out";
      default -> failure.toString();
    };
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
