package dev.keymine.engine.search.region.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.lattice.PackedSets;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Appends segments to a feed on the driver's worker, under the lease {@code feedId}.
 *
 * @param task without agree sets
 */
public record PublishSets(
    JobTag tag, long feedId, RoundTask task, int firstIndex, List<PackedSets> segments)
    implements Request<Acknowledgement> {}
