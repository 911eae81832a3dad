package dev.keymine.engine.job;

import java.util.List;

/** What a driver needs from the process that hosts it. Neither method blocks. */
public interface JobListener {
  /** Returns the workers that are believed to be reachable now. */
  List<WorkerCapacity> listLiveWorkers();

  void reportProgress(JobProgress progress);
}
