package dev.keymine.testing.history.check;

import dev.keymine.testing.history.record.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the violations of one history. */
final class Violations {
  private final List<Violation> violations = new ArrayList<>();

  /** Records a violation of {@code promise} by {@code event} unless {@code condition} holds. */
  void require(boolean condition, Promise promise, Event event, String problem) {
    if (!condition) {
      violations.add(new Violation(promise, event.describeEvent() + ": " + problem));
    }
  }

  void requireEqual(
      @Nullable Object expected,
      @Nullable Object actual,
      Promise promise,
      Event event,
      String field) {
    require(
        Objects.equals(expected, actual),
        promise,
        event,
        field + " is " + actual + ", expected " + expected);
  }

  List<Violation> toList() {
    return List.copyOf(violations);
  }
}
