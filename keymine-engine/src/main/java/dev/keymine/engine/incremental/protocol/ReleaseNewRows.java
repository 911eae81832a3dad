package dev.keymine.engine.incremental.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;

/** Frees a worker's copy of the new rows. */
public record ReleaseNewRows(JobTag tag) implements Request<Acknowledgement> {}
