package dev.keymine.engine.join.worker;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.ValueTable;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.engine.join.protocol.ByteCursor;
import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Counts the rows of each value, for one thread and one shard. A key's table is written as a run of
 * records once it outgrows the CPU cache, so a value has one record in a run however many rows it
 * has.
 */
final class ValueCombiner {
  private static final int MAX_RUN_VALUE_COUNT = (1 << 16) - KeyReader.BLOCK_ROW_COUNT;
  private static final int MAX_RUN_BYTES = 1 << 20;

  final ScanStore.ShardRuns shard;
  final KeyReader reader = new KeyReader();
  private final ValueHasher hasher;
  private final long maxBytes;
  private final Map<Integer, Counts> countsByKey = new HashMap<>();
  private final int[] hashes = new int[KeyReader.BLOCK_ROW_COUNT];
  private final int[] indexes = new int[KeyReader.BLOCK_ROW_COUNT];
  private long usedBytes;

  private final class Counts {
    final ValueTable table = new ValueTable(hasher, Long.MAX_VALUE, this::addBytes);
    long[] rowCounts = {};
    long sizeBytes;

    void addBytes(long bytes) {
      sizeBytes += bytes;
      usedBytes += bytes;
    }
  }

  ValueCombiner(ScanStore.ShardRuns shard, ValueHasher hasher, long maxBytes) {
    this.shard = shard;
    this.hasher = hasher;
    this.maxBytes = maxBytes;
  }

  void addValues(int keyIndex, ColumnValues.Bytes values, int rowCount) {
    Counts counts = countsByKey.computeIfAbsent(keyIndex, _ -> new Counts());
    ValueTable table = counts.table;
    hasher.hashAll(values, rowCount, hashes);
    if (!table.findAll(values, rowCount, hashes, indexes)) {
      var _ = table.addAbsent(values, rowCount, hashes, indexes);
    }
    if (counts.rowCounts.length < table.getSize()) {
      counts.addBytes(Long.BYTES * (2L * table.getSize() - counts.rowCounts.length));
      counts.rowCounts = Arrays.copyOf(counts.rowCounts, 2 * table.getSize());
    }
    for (int i = 0; i < rowCount; i++) {
      counts.rowCounts[indexes[i]]++;
    }
    if (usedBytes > maxBytes) {
      flushRuns();
    } else if (table.getSize() >= MAX_RUN_VALUE_COUNT
        || table.getEntries().getDataBytes() >= MAX_RUN_BYTES) {
      flushRun(keyIndex);
    }
  }

  void flushRuns() {
    List.copyOf(countsByKey.keySet()).forEach(this::flushRun);
  }

  private void flushRun(int keyIndex) {
    Counts counts = Objects.requireNonNull(countsByKey.remove(keyIndex));
    usedBytes -= counts.sizeBytes;
    ValueBuffer entries = counts.table.getEntries();
    ColumnValues.Bytes values = entries.getValues();
    int capacityBytes = entries.getDataBytes() + ValueRecords.MAX_HEADER_BYTES * entries.getCount();
    ByteCursor output = new ByteCursor(new byte[capacityBytes + Words.PADDING_BYTES], 0);
    long rowCount = 0;
    // Entry 0 is NULL, which equals nothing.
    for (int index = 1; index < entries.getCount(); index++) {
      ValueRecords.writeRecord(keyIndex, counts.rowCounts[index], values, index, output);
      rowCount += counts.rowCounts[index];
    }
    shard.addRun(
        keyIndex, rowCount, counts.rowCounts[0], Arrays.copyOf(output.data, output.position));
  }
}
