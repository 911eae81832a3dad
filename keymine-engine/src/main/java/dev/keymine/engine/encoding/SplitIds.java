package dev.keymine.engine.encoding;

import java.util.Objects;

/**
 * The ids of the <em>splits</em> that a sender reads. A split is a whole shard, whose id is its
 * index, or a <em>segment</em>: one of several equal ranges of a shard's rows. The ranges depend
 * only on the shard's row count, so segments from different copies of a shard never overlap.
 */
public final class SplitIds {
  private static final int SEGMENT_BITS = 5;
  static final int MAX_SEGMENT_COUNT = 1 << SEGMENT_BITS;
  private static final int SEGMENT_FLAG = 1 << 30;

  /** A snapshot with more shards has no segments. */
  public static final int MAX_SHARD_COUNT = SEGMENT_FLAG >> (2 * SEGMENT_BITS);

  private SplitIds() {}

  static int createSegmentId(int shardIndex, int segmentIndex, int segmentCount) {
    return SEGMENT_FLAG
        | (Objects.checkIndex(shardIndex, MAX_SHARD_COUNT) << (2 * SEGMENT_BITS))
        | ((segmentCount - 1) << SEGMENT_BITS)
        | segmentIndex;
  }

  public static boolean isSegment(int splitId) {
    return splitId >= SEGMENT_FLAG;
  }

  public static int getShardIndex(int splitId) {
    return isSegment(splitId) ? (splitId - SEGMENT_FLAG) >> (2 * SEGMENT_BITS) : splitId;
  }

  /** Returns the index in its shard of the split's first row. */
  public static long getFirstRow(int splitId, long shardRowCount) {
    return shardRowCount * getSegmentIndex(splitId) / getSegmentCount(splitId);
  }

  public static long countRows(int splitId, long shardRowCount) {
    return shardRowCount * (getSegmentIndex(splitId) + 1) / getSegmentCount(splitId)
        - getFirstRow(splitId, shardRowCount);
  }

  static int getSegmentIndex(int splitId) {
    return isSegment(splitId) ? splitId % MAX_SEGMENT_COUNT : 0;
  }

  static int getSegmentCount(int splitId) {
    return isSegment(splitId) ? (splitId >> SEGMENT_BITS) % MAX_SEGMENT_COUNT + 1 : 1;
  }
}
