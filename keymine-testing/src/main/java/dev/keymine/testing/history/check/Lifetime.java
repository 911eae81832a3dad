package dev.keymine.testing.history.check;

import dev.keymine.testing.history.record.Event;
import java.util.List;
import java.util.stream.Stream;

/**
 * The observations of one snapshot or job, which is created once and deleted at most once. They are
 * linearizable if no absence lies between creation and the first delete that may have been
 * executed, and no presence follows an absence.
 *
 * @param presences responses that show the object
 * @param absences responses that say that it does not exist
 * @param deletes all attempts to delete it
 */
record Lifetime(List<Event> presences, List<Event> absences, List<Event> deletes) {
  static long findFirstEnd(Stream<Event> events) {
    return events.mapToLong(Event::endMicros).min().orElse(Long.MAX_VALUE);
  }

  /** Returns when the first of {@code attempts} began that was, or may have been, executed. */
  static long findFirstPossibleEffect(Stream<Event> attempts) {
    return attempts
        .filter(event ->
            event.isIndeterminate()
                || event.status() == Event.OK
                || event.status() == Event.NO_CONTENT)
        .mapToLong(Event::startMicros)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void checkOrder(Violations violations) {
    long createdMicros = findFirstEnd(presences.stream());
    long deletableMicros = findFirstPossibleEffect(deletes.stream());
    List<Event> laterAbsences =
        absences.stream().filter(event -> event.startMicros() > createdMicros).toList();
    for (Event absence : laterAbsences) {
      violations.require(
          absence.endMicros() >= deletableMicros,
          Promise.DURABLE,
          absence,
          "acknowledged earlier, and not deleted");
    }
    long deletedMicros =
        findFirstEnd(
            Stream.concat(
                laterAbsences.stream().filter(event -> event.endMicros() >= deletableMicros),
                deletes.stream().filter(event -> event.status() == Event.NO_CONTENT)));
    for (Event presence : presences) {
      violations.require(
          presence.startMicros() <= deletedMicros,
          Promise.STAYS_DELETED,
          presence,
          "deleted earlier");
    }
  }
}
