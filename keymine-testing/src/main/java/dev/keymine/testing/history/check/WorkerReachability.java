package dev.keymine.testing.history.check;

import dev.keymine.testing.history.record.Event;
import dev.keymine.testing.history.table.TableCatalog;
import java.util.List;

/**
 * Decides from the recorded faults whether a worker may have been unreachable.
 *
 * @param scans the first attempts to create a snapshot that succeeded, whose manifests show which
 *     workers answered a coordinator meanwhile
 */
record WorkerReachability(TableCatalog catalog, List<Event> faults, List<Event> scans) {
  /** A fault's interval starts once it is in effect. */
  private static final long FAULT_ONSET_MICROS = 3_000_000;

  /** It ends before a process has restarted, and before a broken connection has timed out. */
  private static final long FAULT_RECOVERY_MICROS = 20_000_000;

  /**
   * Returns whether a fault may have separated the worker from the coordinator that {@code request}
   * was sent to, between the start of {@code request} and {@code endMicros}.
   */
  boolean mayBeUnreachable(String workerId, Event request, long endMicros) {
    String coordinatorId = getCoordinatorId(request);
    return faults.stream()
        .anyMatch(fault ->
            mayOverlap(fault, request.startMicros(), endMicros)
                && separatesNodes(fault, coordinatorId, workerId)
                && !hasAnsweredBetween(workerId, coordinatorId, fault, request));
  }

  /** Counts the faults that may have stopped or cut off a worker between the two times. */
  long countWorkerFaults(long startMicros, long endMicros) {
    return faults.stream()
        .filter(fault -> mayOverlap(fault, startMicros, endMicros))
        .filter(fault ->
            catalog.getWorkerIds().stream()
                .anyMatch(id -> isStopped(fault, id) || isCut(fault, id)))
        .count();
  }

  private boolean hasAnsweredBetween(
      String workerId, String coordinatorId, Event fault, Event request) {
    return scans.stream()
        .anyMatch(scan ->
            scan.startMicros() > fault.endMicros()
                && scan.endMicros() < request.startMicros()
                && getCoordinatorId(scan).equals(coordinatorId)
                && SnapshotChecker.listWorkerIds(scan).contains(workerId));
  }

  private static boolean mayOverlap(Event fault, long startMicros, long endMicros) {
    return fault.startMicros() - FAULT_ONSET_MICROS < endMicros
        && fault.endMicros() + FAULT_RECOVERY_MICROS > startMicros;
  }

  private static boolean separatesNodes(Event fault, String coordinatorId, String workerId) {
    return isStopped(fault, workerId)
        // The calls of a leader that resumes have timed out.
        || (fault.subject().startsWith("pause") && isStopped(fault, coordinatorId))
        || isCut(fault, workerId) != isCut(fault, coordinatorId);
  }

  private static boolean isStopped(Event fault, String nodeId) {
    return fault.request().getStrings("stopped_nodes").contains(nodeId);
  }

  private static boolean isCut(Event fault, String nodeId) {
    return fault.request().getStrings("cut_nodes").contains(nodeId);
  }

  private static String getCoordinatorId(Event request) {
    return "coordinator-" + request.response().getInt("coordinator_index", 0, 0);
  }
}
