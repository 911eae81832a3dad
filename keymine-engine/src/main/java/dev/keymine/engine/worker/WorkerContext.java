package dev.keymine.engine.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.ComputePool;
import dev.keymine.engine.job.JobOptions;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.transport.Transport;
import dev.keymine.storage.DataRoot;

/** The services that the operators of one worker share. */
public record WorkerContext(
    EngineConfig config,
    Transport transport,
    DataRoot dataRoot,
    ComputePool computePool,
    MemoryPool memory,
    JobRegistry jobs) {
  /** Admits {@code tag}, and returns its share of the compute threads. */
  public Compute getCompute(JobTag tag) {
    jobs.admitJob(tag);
    int weight =
        switch (tag.priority()) {
          case LOW -> 1;
          case NORMAL -> 4;
          case HIGH -> 32;
        };
    return computePool.getShare(
        tag.user() + "/" + tag.priority(), weight, tag.priority() == JobOptions.Priority.HIGH);
  }
}
