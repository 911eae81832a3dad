package dev.keymine.testing.history.check;

import dev.keymine.client.json.JsonObject;
import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.record.Operation;
import dev.keymine.testing.history.table.HistoryTable;
import dev.keymine.testing.history.table.SnapshotName;
import dev.keymine.testing.history.table.TableCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Checks the events of one snapshot name. */
record SnapshotChecker(TableCatalog catalog, List<Event> faults, Violations violations) {
  /** A fault's interval starts once it is in effect. */
  private static final long FAULT_ONSET_MICROS = 3_000_000;

  /** It ends before a process has restarted, and before a broken connection has timed out. */
  private static final long FAULT_RECOVERY_MICROS = 20_000_000;

  /** {@code events} also has the submits that did not find the snapshot. */
  void checkSnapshot(SnapshotName name, List<Event> events) {
    List<Event> responses = events.stream().filter(event -> event.status() == Event.OK).toList();
    if (responses.isEmpty()) {
      return;
    }
    String id = responses.getFirst().response().getString("id");
    List<Event> deletes =
        events.stream().filter(event -> event.operation() == Operation.DELETE_SNAPSHOT).toList();
    // A request id is forgotten with its snapshot, so a delayed attempt may create another one.
    long recreatableMicros =
        events.stream()
                .anyMatch(event -> event.operation().createsSnapshot() && event.isIndeterminate())
            ? Lifetime.findFirstPossibleEffect(deletes.stream())
            : Long.MAX_VALUE;
    List<Event> presences = new ArrayList<>();
    long firstRequestMicros = events.stream().mapToLong(Event::startMicros).min().orElseThrow();
    Map<String, Long> creationMicrosById =
        responses.stream()
            .collect(
                Collectors.toMap(
                    event -> event.response().getString("id"), Event::endMicros, Math::min));
    boolean hasExpectedCount = events.getFirst().request().hasValue("expect_shards");
    for (Event event : responses) {
      long creationMicros =
          Objects.requireNonNull(creationMicrosById.get(event.response().getString("id")));
      checkManifest(
          name,
          event,
          workerId ->
              hasExpectedCount && mayBeUnreachable(workerId, firstRequestMicros, creationMicros));
      if (event.response().getString("id").equals(id)) {
        presences.add(event);
      } else {
        violations.require(
            event.endMicros() >= recreatableMicros,
            Promise.IDEMPOTENT,
            event,
            "the snapshot had id " + id);
      }
    }
    new Lifetime(
            presences,
            events.stream().filter(event -> event.status() == Event.NOT_FOUND).toList(),
            deletes)
        .checkOrder(violations);
  }

  /**
   * Returns whether a fault may have separated the worker from the leader between the two times. A
   * history without faults does not say.
   */
  private boolean mayBeUnreachable(String workerId, long startMicros, long endMicros) {
    return faults.isEmpty()
        || faults.stream()
            .filter(fault ->
                fault.startMicros() - FAULT_ONSET_MICROS < endMicros
                    && fault.endMicros() + FAULT_RECOVERY_MICROS > startMicros)
            .anyMatch(fault ->
                fault.request().getStrings("stopped_nodes").contains(workerId)
                    // The calls of a leader that resumes have timed out.
                    || fault.subject().equals("pause of a coordinator")
                    || fault.request().getStrings("cut_nodes").stream()
                        .anyMatch(
                            id -> id.equals(workerId) || !catalog.getWorkerIds().contains(id)));
  }

  /**
   * A snapshot may omit all copies of a worker that {@code mayOmitWorker} accepts, but never a
   * shard.
   */
  private void checkManifest(SnapshotName name, Event event, Predicate<String> mayOmitWorker) {
    HistoryTable table = catalog.getTable(name.tableIndex());
    violations.requireEqual(
        table.getRowCount(),
        event.response().getLong("row_count"),
        Promise.WHOLE_SNAPSHOT,
        event,
        "row_count");
    violations.requireEqual(
        name.isUploaded() ? 1L : table.getShardCount(),
        event.response().getLong("shard_count"),
        Promise.WHOLE_SNAPSHOT,
        event,
        "shard_count");
    if (name.isUploaded()) {
      return;
    }
    Set<Set<TableCatalog.Location>> shards =
        event.response().getObjects("shards").stream()
            .map(SnapshotChecker::parseLocations)
            .collect(Collectors.toSet());
    Set<String> workerIds =
        shards.stream()
            .flatMap(Set::stream)
            .map(TableCatalog.Location::workerId)
            .collect(Collectors.toSet());
    violations.requireEqual(
        IntStream.range(0, table.getShardCount())
            .mapToObj(index ->
                catalog.listLocations(name.tableIndex(), index, name.isReplicated()).stream()
                    .filter(location ->
                        workerIds.contains(location.workerId())
                            || !mayOmitWorker.test(location.workerId()))
                    .collect(Collectors.toSet()))
            .collect(Collectors.toSet()),
        shards,
        Promise.WHOLE_SNAPSHOT,
        event,
        "shards");
  }

  static Set<TableCatalog.Location> parseLocations(JsonObject shard) {
    return shard.getObjects("locations").stream()
        .map(location ->
            new TableCatalog.Location(location.getString("worker"), location.getString("path")))
        .collect(Collectors.toSet());
  }
}
