package dev.keymine.engine.runtime;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;

/** Asks a worker for its resource use. It also renews the job's lease, and serves as a ping. */
public record ReadUsage(JobTag tag) implements Request<ReadUsage.Reply> {
  /**
   * The use of a worker's process.
   *
   * @param processId tells apart the workers that share a process
   * @param threadCount its compute threads
   * @param peakMemoryBytes the highest reservation since the previous request
   */
  public record Reply(long processId, long cpuNanos, int threadCount, long peakMemoryBytes) {}
}
