package dev.keymine.engine.encoding.protocol;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PackedLongs;
import org.jspecify.annotations.Nullable;

/** How one step of a run computes the codes of a column. */
public sealed interface ColumnPlan {
  ColumnHeader header();

  default int getColumnIndex() {
    return header().version().columnIndex();
  }

  /** A fixed-width column whose code is the value's offset from the header's minimum. */
  record OffsetPlan(ColumnHeader header) implements ColumnPlan {}

  /**
   * A column whose digit templates one owner merges, or has saved if the header's version is that
   * of an earlier run.
   */
  record TemplatePlan(ColumnHeader header, int ownerIndex) implements ColumnPlan {}

  /**
   * One pass of a dictionary. If the header's version is new although some partitions are saved, a
   * shard that has the version of {@code savedRunId} keeps its codes of those partitions.
   *
   * @param ownerIndexes by partition
   * @param savedRunId the run whose saved partitions are used, or null if there are none
   * @param savedPartitions a bitset of those partitions; the others start empty
   */
  record PassPlan(
      ColumnHeader header,
      DictionaryPass pass,
      PackedLongs ownerIndexes,
      @Nullable String savedRunId,
      long[] savedPartitions)
      implements ColumnPlan {
    /** Returns {@link #savedRunId} if the partition is saved, and otherwise null. */
    public @Nullable String findSavedRunId(int partitionIndex) {
      int wordIndex = partitionIndex / Long.SIZE;
      return wordIndex < savedPartitions.length
              && (savedPartitions[wordIndex] >>> partitionIndex & 1) != 0
          ? savedRunId
          : null;
    }
  }
}
