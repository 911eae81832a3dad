package dev.keymine.testing.history.check;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.Operation;
import dev.keymine.testing.history.table.SnapshotName;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The events of one acknowledged job, in the order in which they ended.
 *
 * @param submits every attempt with the job's request id
 * @param requests every attempt that names the job's id
 */
record JobHistory(String id, List<Event> submits, List<Event> requests) {
  SnapshotName getSnapshot() {
    return SnapshotName.parse(submits.getFirst().request().getString("snapshot"));
  }

  JsonObject getOptions() {
    return submits.getFirst().request().getObject("options");
  }

  long getSubmitStartMicros() {
    return submits.getFirst().startMicros();
  }

  Stream<Event> streamRequests(Operation operation) {
    return requests.stream().filter(event -> event.operation() == operation);
  }

  /** Returns the responses that carry the job's status. */
  List<Event> listStatuses() {
    return Stream.concat(submits.stream(), requests.stream())
        .filter(event -> id.equals(event.response().findString("id")))
        .sorted(Comparator.comparingLong(Event::endMicros))
        .toList();
  }

  Optional<Event> findFinalStatus() {
    return listStatuses().stream().filter(Event::showsFinalState).findFirst();
  }

  /** Returns the snapshots that the submit names, with the job's own first. */
  List<SnapshotName> listSnapshots() {
    JsonObject options = getOptions();
    List<String> others =
        options.hasValue("join")
            ? List.of(options.getObject("join").getObject("references").getString("table"))
            : options.getObject("foreign_keys").getStrings("tables");
    return Stream.concat(Stream.of(getSnapshot()), others.stream().map(SnapshotName::parse))
        .toList();
  }

  /** Returns the counters that any status shows as positive. */
  List<String> listCounterNames() {
    return listStatuses().stream()
        .flatMap(status -> status.response().getStrings("counter_names").stream())
        .distinct()
        .toList();
  }

  boolean isJoinJob() {
    return getOptions().hasValue("join") || getOptions().hasValue("foreign_keys");
  }

  /** Returns whether the job is a profile or an approximate search, which need only codes. */
  boolean hasLevels() {
    return !isJoinJob()
        && !getOptions().hasValue("contract")
        && !getOptions().hasValue("violations");
  }

  boolean isRuleJob() {
    return Stream.of("contract", "violations", "max_error").anyMatch(getOptions()::hasValue);
  }
}
