package dev.keymine.testing.history.check;

/** A promise that a history breaks, with the events that show it. */
public record Violation(Promise promise, String description) {
  @Override
  public String toString() {
    return "VIOLATION " + promise + ": " + description;
  }
}
