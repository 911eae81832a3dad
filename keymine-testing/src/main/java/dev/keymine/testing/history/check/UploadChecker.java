package dev.keymine.testing.history.check;

import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.table.TableCatalog;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks that an uploaded file is readable after the faults, unless they damaged the disk of every
 * copy.
 */
record UploadChecker(List<Event> faults, Violations violations) {
  private static final List<String> DISK_FAULTS =
      List.of("empty_disk", "old_disk", "corrupt_cache", "changed source files");

  /** Returns whether faults before {@code endMicros} damaged all first copies of an upload. */
  boolean mayBeLost(List<Event> snapshotEvents, long endMicros) {
    return snapshotEvents.stream()
        .filter(event -> event.status() == Event.OK)
        .limit(1)
        .anyMatch(creation -> listIntactIds(snapshotEvents, creation, endMicros).isEmpty());
  }

  /** Returns the workers of {@code manifest} whose disks were intact until {@code endMicros}. */
  private List<String> listIntactIds(List<Event> snapshotEvents, Event manifest, long endMicros) {
    // A fault's interval starts after the disk was damaged.
    Set<String> damagedIds =
        faults.stream()
            .filter(fault ->
                DISK_FAULTS.stream().anyMatch(fault.subject()::startsWith)
                    && fault.startMicros() < endMicros
                    && fault.startMicros() > snapshotEvents.getFirst().startMicros())
            .flatMap(fault -> fault.request().getStrings("stopped_nodes").stream())
            .collect(Collectors.toSet());
    return manifest.response().getObjects("shards").stream()
        .flatMap(shard -> SnapshotChecker.parseLocations(shard).stream())
        .map(TableCatalog.Location::workerId)
        .filter(workerId -> !damagedIds.contains(workerId))
        .toList();
  }

  /** Checks the audit's {@code job} on the upload that has {@code snapshotEvents}. */
  void checkUpload(JobHistory job, List<Event> snapshotEvents) {
    List<String> intactIds =
        listIntactIds(snapshotEvents, snapshotEvents.getLast(), Long.MAX_VALUE);
    job.findFinalStatus()
        .ifPresent(status ->
            violations.require(
                status.showsState("complete") || intactIds.isEmpty(),
                Promise.DURABLE,
                status,
                "upload %s is unreadable, although the disks of %s were not damaged: %s"
                    .formatted(
                        job.getSnapshot(), intactIds, status.response().findString("message"))));
  }
}
