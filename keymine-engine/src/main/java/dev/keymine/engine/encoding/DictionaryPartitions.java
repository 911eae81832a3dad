package dev.keymine.engine.encoding;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.worker.MemoryPool;
import dev.keymine.storage.ColumnValues;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The partitions of one dictionary wave that this worker owns. Thread-safe. */
final class DictionaryPartitions {
  private final DictionaryWave wave;
  private final ValueHasher hasher;
  private final MemoryAccount memory;

  // Guarded by this. Each table is guarded by itself.
  private final Map<Integer, ValueTable> tables = new HashMap<>();
  private boolean closed;
  private long maxCode;

  DictionaryPartitions(DictionaryWave wave, ValueHasher hasher, MemoryPool pool) {
    this.wave = wave;
    this.hasher = hasher;
    memory = new MemoryAccount(pool);
  }

  /** Passes a partition's table to {@code action}, under the table's lock. */
  void updatePartition(int partitionIndex, Consumer<ValueTable> action) {
    ValueTable table;
    synchronized (this) {
      if (closed) {
        throw new KeymineException(ErrorCode.STATE_LOST, "Dictionary " + wave + " is closed");
      }
      table =
          tables.computeIfAbsent(
              partitionIndex, _ -> new ValueTable(hasher, Long.MAX_VALUE, memory::reserve));
    }
    synchronized (table) {
      action.accept(table);
    }
  }

  int[] addValues(int partitionIndex, PackedValues packed) {
    ColumnValues.Bytes values = ValueBuffer.unpack(packed).getValues();
    int[] hashes = new int[packed.count()];
    int[] indexes = new int[packed.count()];
    hasher.hashAll(values, packed.count(), hashes);
    updatePartition(
        partitionIndex, table -> table.addAll(values, 0, packed.count(), hashes, indexes));
    return indexes;
  }

  /** Releases the tables and returns their largest code. Repeated calls return the same code. */
  synchronized long close() {
    closed = true;
    tables.forEach((partitionIndex, table) ->
        maxCode = Math.max(maxCode, wave.getCode(partitionIndex, table.getSize() - 1)));
    tables.clear();
    memory.close();
    return maxCode;
  }
}
