package dev.keymine.engine.search.region.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;

/**
 * Gives a running round the newest segments of its feed.
 *
 * @param reportsSets whether the round also reports what it has found so far
 */
public record SyncSets(JobTag tag, FeedPosition position, boolean reportsSets)
    implements Request<SetReports> {}
