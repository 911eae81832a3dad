package dev.keymine.server.service;

import dev.keymine.api.JobState;
import dev.keymine.api.cluster.WorkerView;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.JobRecord;
import dev.keymine.server.state.WorkerRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Describes the registered workers, with what the leader knows of each. */
final class WorkerViews {
  private WorkerViews() {}

  static List<WorkerView> listViews(ClusterState state, WorkerDirectory directory) {
    Map<String, Integer> driverCounts = new HashMap<>();
    for (JobRecord job : state.getActiveJobs().jobs()) {
      if (job.state() == JobState.RUNNING) {
        driverCounts.merge(job.getPlacement().workerId(), 1, Integer::sum);
      }
    }
    List<WorkerView> views = new ArrayList<>();
    for (WorkerRecord worker : state.listWorkers()) {
      WorkerRegistration process = worker.registration();
      String workerId = process.getWorkerId();
      views.add(
          new WorkerView(
              workerId,
              process.getAddress(),
              directory.isAlive(workerId),
              worker.draining() || (directory.isAlive(workerId) && directory.isLeaving(workerId)),
              process.capacity().threadCount(),
              process.capacity().memoryBytes(),
              directory.getReservedMemoryBytes(workerId),
              driverCounts.getOrDefault(workerId, 0),
              directory.findReport(workerId)));
    }
    return views;
  }
}
