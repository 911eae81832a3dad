package dev.keymine.engine.driver;

import dev.keymine.engine.job.JobSpecification;

/**
 * The algorithm of one kind of job, such as discovery or the check of one dependency. {@link
 * JobDriver} gives it a session, and releases the workers' state afterwards.
 *
 * <p>An implementation calls {@link AttemptRunner#awaitSplits}, and then does its shuffles inside
 * {@link EncodedTable#runOnOneEncoding}.
 *
 * @param <R> the job's result
 */
public interface JobKind<R> {
  /** Computes the result on the driver. An interrupt cancels it. */
  R computeResult(ClusterSession session, JobSpecification specification);

  /**
   * Returns whether the job is held while a shard has no reachable copy. If false, it fails with
   * {@code SHARD_UNAVAILABLE}.
   */
  boolean waitsForShards();
}
