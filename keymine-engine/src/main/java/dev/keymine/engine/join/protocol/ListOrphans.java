package dev.keymine.engine.join.protocol;

import dev.keymine.engine.encoding.values.PackedValues;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Makes a reducer return the values of key 0 that key 1 lacks, from the partitions of its records
 * that start at {@code firstPartition}. It starts no further partition once it has {@code
 * maxBytes}.
 */
public record ListOrphans(JobTag tag, ReceivedValues values, int firstPartition, long maxBytes)
    implements Request<ListOrphans.Reply> {
  /** {@code rowCount} rows have the values. {@code nextPartition} is -1 after the last one. */
  public record Reply(List<PackedValues> pages, long rowCount, int nextPartition) {}
}
