package dev.keymine.engine.runtime;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import java.time.Duration;

/** Keeps a job's state on a worker that waits for other workers or for the driver. */
public record RenewLease(JobTag tag) implements Request<Acknowledgement> {
  /** The interval between two renewals of the lease of a job, or of an encoding run. */
  public static final Duration INTERVAL = Duration.ofSeconds(2);
}
