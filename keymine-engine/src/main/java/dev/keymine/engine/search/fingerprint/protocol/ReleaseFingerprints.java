package dev.keymine.engine.search.fingerprint.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;

/** Releases the records that {@link SortFingerprints} has kept for {@code waveId}. */
public record ReleaseFingerprints(JobTag tag, long waveId) implements Request<Acknowledgement> {}
