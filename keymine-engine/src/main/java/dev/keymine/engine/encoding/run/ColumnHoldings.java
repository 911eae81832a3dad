package dev.keymine.engine.encoding.run;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.Encoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Which copies of the shards have which versions of one column. Not thread-safe. */
final class ColumnHoldings {
  private final Map<ColumnVersion, Holding> holdingsByVersion = new HashMap<>();

  /**
   * The copies that have one version. It keeps no object for a worker or a copy, since 1,000
   * workers have 60,000 of those for 60 columns.
   */
  private static final class Holding {
    private static final int ENTRY_LENGTH = 5;

    final ColumnHeader header;
    final BitSet copies = new BitSet();

    /** The copies that have the version from an earlier snapshot. */
    final BitSet adoptedCopies = new BitSet();

    /** For each copy, its index and the fields of its {@link Encoding.Column}. */
    private long[] entries = new long[ENTRY_LENGTH];

    private int length;

    Holding(ColumnHeader header) {
      this.header = header;
    }

    void addCopy(int copyIndex, Encoding.Column statistics, boolean isAdopted) {
      copies.set(copyIndex);
      adoptedCopies.set(copyIndex, isAdopted);
      if (length == entries.length) {
        entries = Arrays.copyOf(entries, 2 * length);
      }
      entries[length++] = copyIndex;
      entries[length++] = statistics.codeBits();
      entries[length++] = statistics.nullCount();
      entries[length++] = statistics.valueBytes();
      entries[length++] = statistics.maxValueBytes();
    }

    void forEachCopy(ObjIntConsumer<Encoding.Column> action) {
      for (int i = 0; i < length; i += ENTRY_LENGTH) {
        action.accept(
            new Encoding.Column(
                (int) entries[i + 1], entries[i + 2], entries[i + 3], (int) entries[i + 4]),
            (int) entries[i]);
      }
    }
  }

  /** Records that the copy {@code copyIndex} has the version of {@code header}. */
  void addCopy(ColumnHeader header, int copyIndex, Encoding.Column statistics, boolean isAdopted) {
    holdingsByVersion
        .computeIfAbsent(header.version(), _ -> new Holding(header))
        .addCopy(copyIndex, statistics, isAdopted);
  }

  /** Returns the header of each version, the oldest first. */
  List<ColumnHeader> listHeaders() {
    return holdingsByVersion.values().stream()
        .map(holding -> holding.header)
        .sorted(Comparator.comparing(header -> header.version().lineage()))
        .toList();
  }

  /** Returns the copies that have {@code version} or an ancestor of it. */
  BitSet findCopies(ColumnVersion version) {
    BitSet copies = new BitSet();
    listHoldings(version).forEach(holding -> copies.or(holding.copies));
    return copies;
  }

  /**
   * Returns the version of {@code header} in the selected copies, or null if none of them has it.
   *
   * @param shardIndexesByCopy has one copy of every shard
   */
  CachedSelection.@Nullable Column selectColumn(
      ColumnHeader header, Map<Integer, Integer> shardIndexesByCopy) {
    BitSet missingShards = new BitSet();
    missingShards.set(0, shardIndexesByCopy.size());
    BitSet adoptedShards = new BitSet();
    List<Encoding.Column> selected = new ArrayList<>();
    for (Holding holding : listHoldings(header.version())) {
      holding.forEachCopy((statistics, copyIndex) -> {
        Integer shardIndex = shardIndexesByCopy.get(copyIndex);
        if (shardIndex != null && missingShards.get(shardIndex)) {
          missingShards.clear(shardIndex);
          adoptedShards.set(shardIndex, holding.adoptedCopies.get(copyIndex));
          selected.add(statistics);
        }
      });
    }
    return selected.stream()
        .reduce(Encoding.Column::merge)
        .map(statistics ->
            new CachedSelection.Column(
                new EncodedColumn(header, statistics), missingShards, adoptedShards))
        .orElse(null);
  }

  private List<Holding> listHoldings(ColumnVersion version) {
    return version.listGenerations().stream()
        .map(holdingsByVersion::get)
        .filter(Objects::nonNull)
        .toList();
  }
}
