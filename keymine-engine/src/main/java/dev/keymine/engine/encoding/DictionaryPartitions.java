package dev.keymine.engine.encoding;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodingProtocol.SavedDictionary;
import dev.keymine.engine.worker.Memory;
import dev.keymine.storage.ColumnValues;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The partitions of one dictionary wave that this worker owns. Thread-safe. */
final class DictionaryPartitions {
  private final String snapshotId;
  private final DictionaryWave wave;
  private final ValueHasher hasher;
  private final MemoryAccount memory;
  private final SavedDictionaries saved;

  // Guarded by this.
  private final Map<Integer, Partition> partitions = new HashMap<>();
  private boolean closed;

  /** Guarded by itself. */
  private final class Partition {
    final ValueTable table = new ValueTable(hasher, Long.MAX_VALUE, memory::reserve);

    /** The size of the saved partition once it is loaded, and otherwise 0. */
    int savedSize;
  }

  DictionaryPartitions(
      String snapshotId,
      DictionaryWave wave,
      ValueHasher hasher,
      Memory pool,
      SavedDictionaries saved) {
    this.snapshotId = snapshotId;
    this.wave = wave;
    this.hasher = hasher;
    this.saved = saved;
    memory = new MemoryAccount(pool);
  }

  /**
   * Passes a partition's table to {@code action}, under the table's lock. With a {@code savedRunId}
   * it is the saved partition, and a value that it lacks is an error.
   */
  void updatePartition(
      int partitionIndex, @Nullable String savedRunId, Consumer<ValueTable> action) {
    Partition partition;
    synchronized (this) {
      if (closed) {
        throw new KeymineException(ErrorCode.STATE_LOST, "Dictionary " + wave + " is closed");
      }
      partition = partitions.computeIfAbsent(partitionIndex, _ -> new Partition());
    }
    synchronized (partition) {
      if (savedRunId != null && partition.savedSize == 0) {
        PackedValues values = readSavedPartition(savedRunId, partitionIndex).values();
        ColumnValues.Bytes entries = ValueBuffer.unpack(values).getValues();
        partition.table.addAll(
            entries,
            0,
            values.count(),
            hashValues(entries, values.count()),
            new int[values.count()]);
        partition.savedSize = values.count();
      }
      action.accept(partition.table);
      if (savedRunId != null && partition.table.getSize() != partition.savedSize) {
        saved.dropSnapshot(snapshotId);
        throw new KeymineException(
            ErrorCode.STATE_LOST,
            "Saved partitionIndex=%d of %s lacks a value".formatted(partitionIndex, wave));
      }
    }
  }

  int[] addValues(int partitionIndex, @Nullable String savedRunId, PackedValues packed) {
    ColumnValues.Bytes values = ValueBuffer.unpack(packed).getValues();
    int[] hashes = hashValues(values, packed.count());
    int[] indexes = new int[packed.count()];
    updatePartition(
        partitionIndex,
        savedRunId,
        table -> table.addAll(values, 0, packed.count(), hashes, indexes));
    return indexes;
  }

  private int[] hashValues(ColumnValues.Bytes values, int count) {
    int[] hashes = new int[count];
    hasher.hashAll(values, count, hashes);
    return hashes;
  }

  /** Saves the partitions under the version of {@code plan} and closes, unless closed already. */
  void saveAndClose(ColumnPlan.WavePlan plan, int[] partitionIndexes) {
    Map<Integer, Partition> finished;
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      finished = Map.copyOf(partitions);
    }
    try {
      saved.saveDictionary(
          snapshotId,
          new SavedDictionary(plan.header().version(), wave, partitionIndexes),
          partitionIndex -> {
            String savedRunId = plan.findSavedRunId(partitionIndex);
            return savedRunId != null
                ? readSavedPartition(savedRunId, partitionIndex)
                : new SavedDictionaries.Partition(
                    packEntries(finished.get(partitionIndex)), new long[0]);
          });
    } finally {
      close();
    }
  }

  private PackedValues packEntries(@Nullable Partition partition) {
    if (partition == null) {
      return new ValueTable(hasher, 0, _ -> {}).getEntries().pack();
    }
    synchronized (partition) {
      return partition.table.getEntries().pack();
    }
  }

  private SavedDictionaries.Partition readSavedPartition(String runId, int partitionIndex) {
    return saved.readPartition(
        new ColumnVersion(wave.columnIndex(), runId), wave.waveIndex(), partitionIndex);
  }

  synchronized void close() {
    closed = true;
    partitions.clear();
    memory.close();
  }
}
