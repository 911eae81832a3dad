package dev.keymine.engine.rule.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Asks how many of some rows must be removed for each of many candidates to hold. The counts of
 * disjoint sets of rows add up to a lower bound for the table, and to its exact count if no group
 * is divided between them.
 *
 * @param candidates sorted by LHS, so that neighbors share a prefix
 * @param limits by candidate and RHS; a count stops at some value above its limit
 * @param dominantCodes by table column, a code that nearly all rows have, or {@link #NO_CODE}. It
 *     affects only the speed, and is not a NULL that equals nothing.
 */
public record CountRemovals(
    List<Candidate> candidates, long[][] limits, long[] dominantCodes, boolean nullsDistinct) {
  public static final long NO_CODE = -1;

  /** The working memory for each row of a partition, without its columns. */
  public static final int BYTES_PER_ROW = 96;

  /** Returns whether {@code column}, which may be {@link Candidate#KEY}, has a dominant code. */
  public boolean isSparse(int column) {
    return column != Candidate.KEY && dominantCodes[column] != NO_CODE;
  }

  /** Counts in the records of a reducer. */
  public record OnReducer(JobTag tag, StreamInput input, long recordCount, CountRemovals task)
      implements Request<long[][]> {}

  /** Counts within slices of about {@code rowLimit} rows of some shards, with no shuffle. */
  public record OnShards(
      JobTag tag, String encodingId, int[] shardIndexes, long rowLimit, CountRemovals task)
      implements Request<long[][]> {}
}
