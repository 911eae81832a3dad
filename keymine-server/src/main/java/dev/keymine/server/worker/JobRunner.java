package dev.keymine.server.worker;

import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.runtime.WorkerContext;

/** The work of a driver. It blocks, and an interrupt cancels it. */
@FunctionalInterface
public interface JobRunner {
  JobOutcome runJob(WorkerContext context, JobSpecification specification, JobListener listener);
}
