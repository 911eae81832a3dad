package dev.keymine.engine.search.state;

/**
 * Thrown when the agree sets or the items outgrow the driver's memory, or the limits of a result.
 */
public final class ResultTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1L;
}
