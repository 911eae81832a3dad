package dev.keymine.engine.search.state;

/** Thrown when the agree sets or the items outgrow the driver's memory. */
public final class ResultTooLargeException extends RuntimeException {
  private static final long serialVersionUID = 1L;
}
