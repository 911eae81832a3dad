package dev.keymine.engine.driver;

/**
 * Thrown when a fault forced a new encoding. Everything that was derived from codes is then void.
 */
public final class EncodingReplacedException extends RuntimeException {
  private static final long serialVersionUID = 1L;
}
