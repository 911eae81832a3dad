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
record SnapshotChecker(
    TableCatalog catalog, WorkerReachability reachability, Violations violations) {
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
    Map<String, Long> creationMicrosById =
        responses.stream()
            .collect(
                Collectors.toMap(
                    event -> event.response().getString("id"), Event::endMicros, Math::min));
    boolean hasExpectedCount = events.getFirst().request().get("expect_shards") instanceof Number;
    for (Event event : responses) {
      long creationMicros =
          Objects.requireNonNull(creationMicrosById.get(event.response().getString("id")));
      checkManifest(
          name,
          event,
          workerId -> hasExpectedCount && mayBeUnreachable(workerId, events, creationMicros));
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

  /** Any attempt that was not refused may be the one that created the snapshot. */
  private boolean mayBeUnreachable(String workerId, List<Event> events, long creationMicros) {
    return events.stream()
        .filter(
            event -> event.operation().createsSnapshot() && event.startMicros() < creationMicros)
        .filter(event -> event.status() == Event.OK || event.isIndeterminate())
        .anyMatch(attempt -> reachability.mayBeUnreachable(workerId, attempt, creationMicros));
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
    Set<String> workerIds = listWorkerIds(event);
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

  /** Returns the workers in the manifest that {@code event} was answered with. */
  static Set<String> listWorkerIds(Event event) {
    return event.response().getObjects("shards").stream()
        .flatMap(shard -> parseLocations(shard).stream())
        .map(TableCatalog.Location::workerId)
        .collect(Collectors.toSet());
  }

  private static Set<TableCatalog.Location> parseLocations(JsonObject shard) {
    return shard.getObjects("locations").stream()
        .map(location ->
            new TableCatalog.Location(location.getString("worker"), location.getString("path")))
        .collect(Collectors.toSet());
  }
}
