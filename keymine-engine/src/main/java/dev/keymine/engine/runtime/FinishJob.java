package dev.keymine.engine.runtime;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;

/** Releases a job's state on a worker. */
public record FinishJob(JobTag tag, boolean removeCheckpoint) implements Request<Acknowledgement> {}
