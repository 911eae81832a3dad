package dev.keymine.engine.incremental.driver;

/** A baseline cannot be used. The message is the reason that the job's status gives. */
public final class ReuseException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ReuseException(String reason) {
    super(reason);
  }
}
