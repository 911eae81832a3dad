package dev.keymine.engine.encoding.protocol;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PackedLongs;
import dev.keymine.engine.encoding.values.ColumnSummary;
import dev.keymine.engine.encoding.values.DecimalScale;
import dev.keymine.kernel.record.CodeSource;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** How one step of a run computes the codes of a column. */
public sealed interface ColumnPlan {
  ColumnHeader header();

  default int getColumnIndex() {
    return header().version().columnIndex();
  }

  /** What an owner does with the values of a pass. */
  enum LookupMode {
    /** Returns their indexes. A saved partition must have them all, and any other adds them. */
    RESOLVE,
    /** Keeps them apart from the saved partition, and returns indexes without a meaning. */
    COLLECT,
    /** Once all shards' values are collected, returns their indexes in the grown partition. */
    GROW
  }

  /** A fixed-width column whose codes follow from the header's bounds. */
  record OffsetPlan(ColumnHeader header) implements ColumnPlan {
    /** The elements of {@link ColumnHeader#offsetBounds} for one generation. */
    public static final int GENERATION_LENGTH = 3;

    /**
     * Returns {@code bounds} with a generation that covers {@code added}, or none if the range is
     * too wide, or the codes so far have too large a unit.
     */
    public static long[] extendBounds(long[] bounds, ColumnSummary added) {
      long minimum = added.minimum();
      long maximum = added.maximum();
      int exponent = added.decimalExponent();
      int last = bounds.length - GENERATION_LENGTH;
      if (last >= 0) {
        if (exponent < bounds[last + 2] && bounds[last] < bounds[last + 1]) {
          return new long[0];
        }
        minimum = Math.min(minimum, bounds[last]);
        maximum = Math.max(maximum, bounds[last + 1]);
        exponent = Math.min(exponent, (int) bounds[last + 2]);
      }
      long[] extended = Arrays.copyOf(bounds, bounds.length + GENERATION_LENGTH);
      extended[bounds.length] = minimum;
      extended[bounds.length + 1] = maximum;
      extended[bounds.length + 2] = exponent;
      long unit = DecimalScale.getPowerOfTen(exponent);
      return minimum > maximum
              || Long.compareUnsigned(
                      maximum / unit - minimum / unit, (1L << CodeSource.MAX_CODE_BITS) - 1)
                  < 0
          ? extended
          : new long[0];
    }
  }

  /**
   * A column whose digit templates one owner merges, or has saved if the header's version is that
   * of an earlier run.
   */
  record TemplatePlan(ColumnHeader header, int ownerIndex) implements ColumnPlan {}

  /**
   * One pass of a dictionary. The header's version is that of {@code savedLineage}, a child of it
   * that adds values, or a new root because some partitions are lost. A shard that has the saved
   * version keeps its codes of the saved partitions.
   *
   * @param ownerIndexes by partition
   * @param savedLineage the version whose saved partitions are used, or null if there are none
   * @param savedPartitions a bitset of those partitions; the others start empty
   */
  record PassPlan(
      ColumnHeader header,
      DictionaryPass pass,
      PackedLongs ownerIndexes,
      @Nullable String savedLineage,
      long[] savedPartitions,
      LookupMode mode)
      implements ColumnPlan {
    public PassPlan withMode(LookupMode newMode) {
      return new PassPlan(header, pass, ownerIndexes, savedLineage, savedPartitions, newMode);
    }

    /** Returns {@link #savedLineage} if the partition is saved, and otherwise null. */
    public @Nullable String findSavedLineage(int partitionIndex) {
      int wordIndex = partitionIndex / Long.SIZE;
      return wordIndex < savedPartitions.length
              && (savedPartitions[wordIndex] >>> partitionIndex & 1) != 0
          ? savedLineage
          : null;
    }
  }
}
