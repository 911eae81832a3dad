package dev.keymine.server.state;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.protocol.WorkerRegistration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The registered workers of the replicated state. {@link ClusterState} guards it. */
final class WorkerTable {
  private final Map<String, WorkerRecord> workersById = new TreeMap<>();

  List<WorkerRecord> listRecords() {
    return List.copyOf(workersById.values());
  }

  @Nullable WorkerRegistration findRegistration(String workerId) {
    WorkerRecord worker = workersById.get(workerId);
    return worker == null ? null : worker.registration();
  }

  void replaceRecords(List<WorkerRecord> workers) {
    workersById.clear();
    workers.forEach(this::putWorker);
  }

  void registerWorker(WorkerRegistration registration) {
    WorkerRecord previous = workersById.get(registration.getWorkerId());
    putWorker(new WorkerRecord(registration, previous != null && previous.draining()));
  }

  void setDraining(String workerId, boolean draining) {
    putWorker(new WorkerRecord(getRegistration(workerId), draining));
  }

  void removeWorker(String workerId) {
    workersById.remove(getRegistration(workerId).getWorkerId());
  }

  private WorkerRegistration getRegistration(String workerId) {
    WorkerRegistration registration = findRegistration(workerId);
    if (registration == null) {
      throw new KeymineException(
          ErrorCode.NOT_FOUND, "Worker '" + workerId + "' is not registered");
    }
    return registration;
  }

  private void putWorker(WorkerRecord worker) {
    workersById.put(worker.registration().getWorkerId(), worker);
  }
}
