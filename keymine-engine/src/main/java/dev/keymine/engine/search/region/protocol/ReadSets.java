package dev.keymine.engine.search.region.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.lattice.PackedSets;
import dev.keymine.rpc.BulkRequest;
import dev.keymine.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a worker for segments of a feed from {@code firstIndex} on: at least one. If it lacks that
 * one, it reads it from {@code sourceIds}.
 */
public record ReadSets(JobTag tag, long feedId, int firstIndex, List<String> sourceIds)
    implements Request<ReadSets.Page>, BulkRequest {

  /** {@code task} comes with the first segment. */
  public record Page(@Nullable RoundTask task, List<PackedSets> segments) {}
}
