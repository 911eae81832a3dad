package dev.keymine.engine.join.worker;

import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.ValueTable;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.engine.join.protocol.ByteCursor;
import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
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
  private final IdentityHashMap<KeyGroup, Counts> countsByGroup = new IdentityHashMap<>();
  private final int[] hashes = new int[KeyReader.BLOCK_ROW_COUNT];
  private final int[] indexes = new int[KeyReader.BLOCK_ROW_COUNT];
  private final LongValueIndex longValues;
  private byte[] records = {};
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
    longValues = new LongValueIndex(shard, hasher, maxBytes / 2);
  }

  /**
   * Unless {@code endsBlock}, only {@link #maxBytes} ends a run, so that long tuples combine too.
   */
  void addValues(KeyGroup group, ColumnValues.Bytes values, int rowCount, boolean endsBlock) {
    Counts counts = countsByGroup.computeIfAbsent(group, _ -> new Counts());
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
    if (usedBytes + longValues.getSizeBytes() > maxBytes) {
      flushTables();
    } else if (endsBlock
        && (table.getSize() >= MAX_RUN_VALUE_COUNT
            || table.getEntries().getDataBytes() >= MAX_RUN_BYTES)) {
      flushRun(group);
    }
  }

  void flushRuns() {
    flushTables();
    longValues.flushRows();
  }

  private void flushTables() {
    List.copyOf(countsByGroup.keySet()).forEach(this::flushRun);
  }

  private void flushRun(KeyGroup group) {
    Counts counts = Objects.requireNonNull(countsByGroup.remove(group));
    usedBytes -= counts.sizeBytes;
    group
        .keys()
        .forEach((keyIndex, key) ->
            writeRun(
                keyIndex, group.convertValues(key, counts.table.getEntries()), counts.rowCounts));
  }

  private void writeRun(int keyIndex, ValueBuffer entries, long[] rowCounts) {
    ColumnValues.Bytes values = entries.getValues();
    int capacityBytes =
        entries.getDataBytes()
            + ValueRecords.MAX_HEADER_BYTES * entries.getCount()
            + Words.PADDING_BYTES;
    if (records.length < capacityBytes) {
      records = new byte[capacityBytes + capacityBytes / 8];
    }
    ByteCursor output = new ByteCursor(records, 0);
    // The end of each value's record, or 0 if it has none.
    int[] recordEnds = new int[entries.getCount()];
    long rowCount = 0;
    long nullCount = 0;
    for (int index = 0; index < entries.getCount(); index++) {
      if (values.lengths()[index] < 0) {
        nullCount += rowCounts[index];
      } else if (!longValues.tryAddRows(keyIndex, values, index, rowCounts[index])) {
        ValueRecords.writeRecord(keyIndex, rowCounts[index], values, index, output);
        recordEnds[index] = output.position;
        rowCount += rowCounts[index];
      }
    }
    long offset =
        shard.addRun(keyIndex, rowCount, nullCount, Arrays.copyOf(records, output.position));
    for (int index = 0; index < recordEnds.length; index++) {
      if (recordEnds[index] > 0) {
        longValues.addValue(
            keyIndex, values, index, offset + recordEnds[index] - values.lengths()[index]);
      }
    }
    if (longValues.isFull()) {
      longValues.flushRows();
    }
  }
}
