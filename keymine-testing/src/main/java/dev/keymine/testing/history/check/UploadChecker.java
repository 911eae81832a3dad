package dev.keymine.testing.history.check;

import dev.keymine.testing.history.record.Event;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks that an uploaded file stays readable, unless faults damaged every copy before a repair.
 *
 * @param snapshotEvents those of the upload's snapshot, from its first attempt on
 */
record UploadChecker(List<Event> snapshotEvents, List<Event> faults, List<String> workerIds) {
  private static final List<String> DISK_FAULTS =
      List.of("empty_disk", "old_disk", "corrupt_cache", "changed source files");

  private static final int COPY_COUNT = 3;

  /** After this long without a fault, the nodes have recovered and all copies are replaced. */
  private static final long REPAIR_MICROS = 30_000_000;

  /** Checks the audit's {@code job} on the upload. */
  void checkUpload(JobHistory job, Violations violations) {
    job.findFinalStatus()
        .ifPresent(status ->
            violations.require(
                status.showsState("complete") || mayBeLost(status.endMicros()),
                Promise.DURABLE,
                status,
                "upload %s is unreadable, although the faults left a copy: %s"
                    .formatted(job.getSnapshot(), status.response().findString("message"))));
  }

  /**
   * Returns whether the faults before {@code endMicros} damaged every holder of the first and of
   * the last manifest, and a whole set of copies without a pause of {@link #REPAIR_MICROS}.
   */
  boolean mayBeLost(long endMicros) {
    List<Event> manifests =
        snapshotEvents.stream().filter(event -> event.status() == Event.OK).toList();
    if (manifests.isEmpty()) {
      return false;
    }
    Set<String> firstHolderIds = SnapshotChecker.listWorkerIds(manifests.getFirst());
    Set<String> damagedIds = new HashSet<>();
    Set<String> unrepairedIds = new HashSet<>();
    boolean wasRepaired = false;
    boolean lostAllCopies = false;
    long quietSinceMicros = manifests.getFirst().endMicros();
    for (Event fault :
        faults.stream().sorted(Comparator.comparingLong(Event::startMicros)).toList()) {
      if (fault.startMicros() - quietSinceMicros >= REPAIR_MICROS) {
        unrepairedIds.clear();
        wasRepaired = true;
      }
      quietSinceMicros = Math.max(quietSinceMicros, fault.endMicros());
      // A fault's interval starts after the disk was damaged.
      if (DISK_FAULTS.stream().anyMatch(fault.subject()::startsWith)
          && fault.startMicros() > snapshotEvents.getFirst().startMicros()
          && fault.startMicros() < endMicros) {
        List<String> stoppedIds =
            fault.request().getStrings("stopped_nodes").stream()
                .filter(workerIds::contains)
                .toList();
        damagedIds.addAll(stoppedIds);
        unrepairedIds.addAll(stoppedIds);
        lostAllCopies |=
            wasRepaired
                ? unrepairedIds.size() >= Math.min(COPY_COUNT, workerIds.size())
                : unrepairedIds.containsAll(firstHolderIds);
      }
    }
    return lostAllCopies
        && damagedIds.containsAll(firstHolderIds)
        && damagedIds.containsAll(SnapshotChecker.listWorkerIds(manifests.getLast()));
  }
}
