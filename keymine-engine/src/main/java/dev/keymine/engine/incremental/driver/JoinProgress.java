package dev.keymine.engine.incremental.driver;

import dev.keymine.engine.incremental.protocol.JoinNewRows;
import dev.keymine.storage.spi.Shard;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The rows of each shard that have been joined with the new rows, for a batch of candidates and all
 * their supersets. The holder of the first new shard joins the new rows with each other.
 */
public final class JoinProgress {
  private final List<Shard> shards;
  private final long[] finishedRowCounts;

  /** The first new shard, or -1 once the pairs of new rows are finished. */
  private int newRowShardIndex;

  JoinProgress(List<Shard> shards, int[] newShardIndexes) {
    this.shards = shards;
    finishedRowCounts = new long[shards.size()];
    for (int shardIndex : newShardIndexes) {
      finishedRowCounts[shardIndex] = shards.get(shardIndex).rowCount();
    }
    newRowShardIndex = newShardIndexes[0];
  }

  private JoinProgress(JoinProgress other) {
    shards = other.shards;
    finishedRowCounts = other.finishedRowCounts.clone();
    newRowShardIndex = other.newRowShardIndex;
  }

  public JoinProgress copyProgress() {
    return new JoinProgress(this);
  }

  public boolean isFinished() {
    return IntStream.range(0, shards.size()).noneMatch(this::isPending);
  }

  Map<String, int[]> selectPendingShards(Map<String, int[]> shardIndexesByWorker) {
    Map<String, int[]> pending = new TreeMap<>();
    shardIndexesByWorker.forEach((workerId, shardIndexes) ->
        pending.put(workerId, Arrays.stream(shardIndexes).filter(this::isPending).toArray()));
    pending.values().removeIf(shardIndexes -> shardIndexes.length == 0);
    return pending;
  }

  long[] listFinishedRowCounts(int[] shardIndexes) {
    return Arrays.stream(shardIndexes)
        .mapToLong(shardIndex -> finishedRowCounts[shardIndex])
        .toArray();
  }

  boolean assignsNewRows(int[] shardIndexes) {
    return Arrays.stream(shardIndexes).anyMatch(shardIndex -> shardIndex == newRowShardIndex);
  }

  void addReply(int[] shardIndexes, JoinNewRows.Reply reply) {
    for (int i = 0; i < shardIndexes.length; i++) {
      finishedRowCounts[shardIndexes[i]] = reply.finishedRowCounts()[i];
    }
    if (reply.finishedNewRows()) {
      newRowShardIndex = -1;
    }
  }

  private boolean isPending(int shardIndex) {
    return shardIndex == newRowShardIndex
        || finishedRowCounts[shardIndex] != shards.get(shardIndex).rowCount();
  }
}
