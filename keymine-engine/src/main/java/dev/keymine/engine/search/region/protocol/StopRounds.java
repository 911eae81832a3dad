package dev.keymine.engine.search.region.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;

/**
 * Makes a reducer end the running {@link ValidateRows} of {@code region} at once, as unfinished. A
 * lost, late or repeated request costs only time.
 */
public record StopRounds(JobTag tag, PairRegion region) implements Request<Acknowledgement> {}
