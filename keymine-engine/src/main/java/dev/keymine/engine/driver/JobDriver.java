package dev.keymine.engine.driver;

import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.runtime.WorkerContext;

/** Runs one job of any kind, from the worker that hosts its driver. */
public final class JobDriver {
  private JobDriver() {}

  /**
   * Runs a job of {@code kind} until it ends. Faults are retried, and an interrupt cancels it.
   *
   * @throws KeymineException if the job fails, is cancelled, or has a newer driver
   */
  public static <R> R runJob(
      WorkerContext context,
      JobSpecification specification,
      JobListener listener,
      SearchConfig config,
      JobKind<R> kind) {
    JobContext job =
        new JobContext(
            specification,
            config,
            listener,
            context.config(),
            context.getUrgentCompute(specification.tag()));
    ClusterSession session = new ClusterSession(context, job, kind.waitsForShards());
    boolean hasResult = false;
    try {
      session.background.execute(new WorkerMonitor(session)::watchWorkers);
      R result = kind.computeResult(session, specification);
      hasResult = true;
      return result;
    } finally {
      session.table.copies.stopCopying();
      session.background.shutdownNow();
      session.background.close();
      session.spool.close();
      // Without a result, the checkpoints stay for the next driver.
      session.leases.releaseAll(hasResult && !listener.removesCheckpoints());
    }
  }
}
