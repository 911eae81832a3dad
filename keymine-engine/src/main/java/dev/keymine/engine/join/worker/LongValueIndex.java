package dev.keymine.engine.join.worker;

import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.join.protocol.ByteCursor;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.storage.spi.ColumnValues;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Locates the long values that one combiner has written to its scratch file, and counts their later
 * rows. A run holds few long values, so each of them would otherwise be written in every run.
 */
final class LongValueIndex {
  /** A shorter value is not much larger than its entry. */
  private static final int MIN_VALUE_BYTES = 256;

  /** The heap of a fingerprint, an entry, its location, and their node in the map. */
  private static final int ENTRY_BYTES = 128;

  private static final int MAX_RUN_BYTES = 64 << 10;

  private final ScanStore.ShardRuns shard;
  private final ValueHasher hasher;
  private final long maxBytes;
  private final Map<Fingerprint, Entry> entries = new HashMap<>();

  private record Fingerprint(int keyIndex, long hash) {}

  private static final class Entry {
    final ScanStore.Run location;
    long unwrittenRowCount;

    Entry(ScanStore.Run location) {
      this.location = location;
    }
  }

  LongValueIndex(ScanStore.ShardRuns shard, ValueHasher hasher, long maxBytes) {
    this.shard = shard;
    this.hasher = hasher;
    this.maxBytes = maxBytes;
  }

  long getSizeBytes() {
    return (long) ENTRY_BYTES * entries.size();
  }

  boolean isFull() {
    return getSizeBytes() >= maxBytes;
  }

  /** Counts the rows of a value if it has an entry, and returns whether it has. */
  boolean tryAddRows(int keyIndex, ColumnValues.Bytes values, int valueIndex, long rowCount) {
    int start = values.starts()[valueIndex];
    int length = values.lengths()[valueIndex];
    Entry entry =
        length < MIN_VALUE_BYTES
            ? null
            : entries.get(new Fingerprint(keyIndex, hasher.hash(values.data(), start, length)));
    if (entry == null) {
      return false;
    }
    ByteSlice stored = entry.location.readRecords();
    if (!Arrays.equals(stored.data(), 0, stored.length(), values.data(), start, start + length)) {
      return false;
    }
    entry.unwrittenRowCount += rowCount;
    return true;
  }

  /** Adds a value that is in the scratch file at {@code offset}, unless the index is full. */
  void addValue(int keyIndex, ColumnValues.Bytes values, int valueIndex, long offset) {
    int length = values.lengths()[valueIndex];
    if (length >= MIN_VALUE_BYTES && !isFull()) {
      entries.putIfAbsent(
          new Fingerprint(
              keyIndex, hasher.hash(values.data(), values.starts()[valueIndex], length)),
          new Entry(new ScanStore.Run(shard.file, offset, length)));
    }
  }

  /** Writes one more record for each value that has later rows, and empties the index. */
  void flushRows() {
    Map<Integer, List<Entry>> entriesByKey = new HashMap<>();
    entries.forEach((fingerprint, entry) -> {
      if (entry.unwrittenRowCount > 0) {
        entriesByKey.computeIfAbsent(fingerprint.keyIndex, _ -> new ArrayList<>()).add(entry);
      }
    });
    entries.clear();
    entriesByKey.forEach(this::writeRuns);
  }

  private void writeRuns(int keyIndex, List<Entry> keyEntries) {
    ByteArrayOutputStream run = new ByteArrayOutputStream();
    long rowCount = 0;
    for (int index = 0; index < keyEntries.size(); index++) {
      Entry entry = keyEntries.get(index);
      ByteSlice value = entry.location.readRecords();
      ByteCursor header = new ByteCursor(new byte[ValueRecords.MAX_HEADER_BYTES], 0);
      ValueRecords.writeHeader(keyIndex, entry.unwrittenRowCount, value.length(), header);
      run.write(header.data, 0, header.position);
      run.write(value.data(), 0, value.length());
      rowCount += entry.unwrittenRowCount;
      if (run.size() >= MAX_RUN_BYTES || index == keyEntries.size() - 1) {
        var _ = shard.addRun(keyIndex, rowCount, 0, run.toByteArray());
        run.reset();
        rowCount = 0;
      }
    }
  }
}
