package dev.keymine.engine.runtime;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;

/** Keeps a job's state on a worker that waits for other workers or for the driver. */
public record RenewLease(JobTag tag) implements Request<Acknowledgement> {}
