package dev.keymine.engine.discovery;

/** Thrown when the agree sets or the items outgrow the driver's memory. */
final class ResultTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1L;
}
