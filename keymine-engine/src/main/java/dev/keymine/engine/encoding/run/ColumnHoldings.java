package dev.keymine.engine.encoding.run;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.CachedColumn;
import dev.keymine.storage.spi.ShardLocation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which workers have which versions of one column, for which shards. Not thread-safe. */
final class ColumnHoldings {
  private final Map<ColumnVersion, List<Holding>> holdingsByVersion = new HashMap<>();

  /** What one worker has of one version. */
  private record Holding(String workerId, CachedColumn column, BitSet copies) {}

  /** Adds a worker's {@code column}, which {@code copies} of the snapshot's shards have. */
  void addColumn(String workerId, CachedColumn column, BitSet copies) {
    holdingsByVersion
        .computeIfAbsent(column.header().version(), _ -> new ArrayList<>())
        .add(new Holding(workerId, column, copies));
  }

  /** Returns the header of each version, the oldest first. */
  List<ColumnHeader> listHeaders() {
    return holdingsByVersion.values().stream()
        .map(holdings -> holdings.getFirst().column.header())
        .sorted(Comparator.comparing(header -> header.version().lineage()))
        .toList();
  }

  /** Returns the copies that have {@code version} or an ancestor of it. */
  BitSet findCopies(ColumnVersion version) {
    BitSet copies = new BitSet();
    listHoldings(version).forEach(holding -> copies.or(holding.copies));
    return copies;
  }

  /** Returns the version of {@code header} at {@code locations}, or null if none of them has it. */
  CachedSelection.@Nullable Column selectColumn(
      ColumnHeader header, String snapshotId, List<ShardLocation> locations) {
    BitSet missingShards = new BitSet();
    missingShards.set(0, locations.size());
    BitSet adoptedShards = new BitSet();
    Encoding.Column statistics = null;
    for (Holding holding : listHoldings(header.version())) {
      List<Integer> shardIndexes = holding.column.shardIndexes();
      for (int i = 0; i < shardIndexes.size(); i++) {
        int shardIndex = shardIndexes.get(i);
        if (missingShards.get(shardIndex)
            && locations.get(shardIndex).workerId().equals(holding.workerId)) {
          missingShards.clear(shardIndex);
          adoptedShards.set(shardIndex, !holding.column.header().snapshotId().equals(snapshotId));
          Encoding.Column added = holding.column.getStatistics(i);
          statistics = statistics == null ? added : statistics.merge(added);
        }
      }
    }
    return statistics == null
        ? null
        : new CachedSelection.Column(
            new EncodedColumn(header, statistics), missingShards, adoptedShards);
  }

  private List<Holding> listHoldings(ColumnVersion version) {
    List<Holding> holdings = new ArrayList<>();
    for (ColumnVersion generation : version.listGenerations()) {
      holdings.addAll(holdingsByVersion.getOrDefault(generation, List.of()));
    }
    return holdings;
  }
}
