package dev.keymine.engine.encoding;

import dev.keymine.storage.spi.Shard;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The division of a snapshot's shards into segments, which every node computes alike. A segment's
 * <em>position</em> is its index among those of all shards, in the order of their rows.
 */
public final class SegmentLayout {
  /** A lost worker's rows then add 1/16 to the rows of each of 16 others. */
  private static final int SEGMENTS_PER_WORKER = 16;

  /** Each copy is a file and a connection, so a small table on many workers has fewer segments. */
  private static final int SMALL_TABLE_SEGMENT_COUNT = 1024;

  private static final int MAX_SMALL_SEGMENT_ROW_COUNT = 1 << 16;

  private final List<Shard> shards;

  /** By shard index, with the number of segments as a last element. */
  private final int[] firstPositions;

  public SegmentLayout(List<Shard> shards) {
    this.shards = shards;
    Set<String> workerIds = new HashSet<>();
    long rowCount = 0;
    for (Shard shard : shards) {
      workerIds.add(shard.locations().getFirst().workerId());
      rowCount += shard.rowCount();
    }
    double segmentRowCount =
        Math.max(
            Math.clamp(rowCount / SMALL_TABLE_SEGMENT_COUNT, 1, MAX_SMALL_SEGMENT_ROW_COUNT),
            (double) rowCount / workerIds.size() / SEGMENTS_PER_WORKER);
    firstPositions = new int[shards.size() + 1];
    for (int i = 0; i < shards.size(); i++) {
      firstPositions[i + 1] =
          firstPositions[i]
              + Math.clamp(
                  Math.round(shards.get(i).rowCount() / segmentRowCount),
                  1,
                  SplitIds.MAX_SEGMENT_COUNT);
    }
  }

  public int getShardCount() {
    return shards.size();
  }

  public String getFirstWorkerId(int shardIndex) {
    return shards.get(shardIndex).locations().getFirst().workerId();
  }

  public int getSegmentCount() {
    return firstPositions[shards.size()];
  }

  /** Returns the positions that a split covers, or none for a segment of another layout. */
  public int[] listPositions(int splitId) {
    int shardIndex = SplitIds.getShardIndex(splitId);
    if (SplitIds.isSegment(splitId)) {
      return SplitIds.getSegmentCount(splitId) == countSegments(shardIndex)
          ? new int[] {firstPositions[shardIndex] + SplitIds.getSegmentIndex(splitId)}
          : new int[0];
    }
    int[] positions = new int[countSegments(shardIndex)];
    for (int i = 0; i < positions.length; i++) {
      positions[i] = firstPositions[shardIndex] + i;
    }
    return positions;
  }

  public int getSegmentId(int position) {
    int index = Arrays.binarySearch(firstPositions, position);
    int shardIndex = index >= 0 ? index : -index - 2;
    return SplitIds.createSegmentId(
        shardIndex, position - firstPositions[shardIndex], countSegments(shardIndex));
  }

  public long countRows(int splitId) {
    return SplitIds.countRows(splitId, shards.get(SplitIds.getShardIndex(splitId)).rowCount());
  }

  public long countRowsAt(int position) {
    return countRows(getSegmentId(position));
  }

  private int countSegments(int shardIndex) {
    return firstPositions[shardIndex + 1] - firstPositions[shardIndex];
  }
}
