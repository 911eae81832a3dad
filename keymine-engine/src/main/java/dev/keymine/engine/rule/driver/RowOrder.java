package dev.keymine.engine.rule.driver;

import dev.keymine.engine.shuffle.protocol.FindRows;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Numbers all rows of a snapshot from 0, in an order that does not depend on which worker holds a
 * file: by the file's path, then by its content, and then as in the file.
 */
final class RowOrder {
  /** The shards that have rows, in order, and the position of the first row of each. */
  private final int[] shardIndexes;

  private final long[] startPositions;

  private final long[] startPositionByShard;

  RowOrder(Snapshot snapshot) {
    List<Shard> shards = snapshot.shards();
    Comparator<Shard> order =
        Comparator.comparing(RowOrder::getPath)
            .thenComparingLong(shard -> shard.file() == null ? 0 : shard.file().startOffset())
            .thenComparing(Shard::checksum);
    shardIndexes =
        IntStream.range(0, shards.size())
            .filter(i -> shards.get(i).rowCount() > 0)
            .boxed()
            .sorted(Comparator.comparing(shards::get, order))
            .mapToInt(Integer::intValue)
            .toArray();
    startPositions = new long[shardIndexes.length];
    startPositionByShard = new long[shards.size()];
    for (int i = 1; i < shardIndexes.length; i++) {
      startPositions[i] = startPositions[i - 1] + shards.get(shardIndexes[i - 1]).rowCount();
      startPositionByShard[shardIndexes[i]] = startPositions[i];
    }
  }

  long getPosition(int shardIndex, long rowIndex) {
    return startPositionByShard[shardIndex] + rowIndex;
  }

  FindRows.RowId findRow(long position) {
    int found = Arrays.binarySearch(startPositions, position);
    int rank = found < 0 ? ~found - 1 : found;
    return new FindRows.RowId(shardIndexes[rank], position - startPositions[rank]);
  }

  /** Replicas may have different paths. A manifest may give a shard any id. */
  private static String getPath(Shard shard) {
    if (shard.file() != null) {
      return shard.file().getPath();
    }
    return shard.locations().stream()
        .map(ShardLocation::path)
        .filter(path -> shard.id().equals(path))
        .findFirst()
        .orElse(shard.locations().getFirst().path());
  }
}
