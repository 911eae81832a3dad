package dev.keymine.engine.incremental.driver;

/** A baseline cannot be used. The message is the reason that the job's status gives. */
public final class ReuseException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ReuseException(String reason) {
    super(reason);
  }

  /** Returns the instance that {@code failure} is, or that another thread has wrapped in it. */
  public static ReuseException unwrapOrThrow(RuntimeException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof ReuseException reuse) {
        return reuse;
      }
    }
    throw failure;
  }
}
