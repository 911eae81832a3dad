package dev.keymine.engine.join.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.ValueTable;
import dev.keymine.engine.join.protocol.ByteCursor;
import dev.keymine.engine.join.protocol.FindValueRows;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.engine.join.protocol.ValueScan;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.storage.spi.ShardReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** One execution of {@link FindValueRows}. */
final class ValueRowFinder {
  private final FindValueRows request;
  private final ValueHasher hasher;
  private final ValueTable table;
  private final ScanFiles files;

  /** The rows of one split, and those of them that have one of the values. */
  private static final class SplitRows {
    final BitSet found = new BitSet();
    int rowCount;
  }

  ValueRowFinder(WorkerContext context, FindValueRows request, MemoryAccount memory) {
    this.request = request;
    hasher = ValueHasher.withBits(context.config().hashBits());
    table = new ValueTable(hasher, Long.MAX_VALUE, memory::reserve);
    Compute compute = context.getCompute(request.tag());
    files = new ScanFiles(context, compute, request.scan());
    compute.runAll(1, _ -> fillTable());
  }

  FindValueRows.Reply findRows() {
    Queue<FindValueRows.RowRange> ranges = new ConcurrentLinkedQueue<>();
    Map<Integer, String> failures = files.runForShards(source -> findInShard(source, ranges));
    return new FindValueRows.Reply(request.scan().countRows(), failures, List.copyOf(ranges));
  }

  private void fillTable() {
    ValueBuffer values = ValueBuffer.unpack(request.values());
    int[] hashes = new int[values.getCount()];
    hasher.hashAll(values.getValues(), hashes.length, hashes);
    table.addAll(values.getValues(), hashes.length, hashes, new int[hashes.length]);
  }

  private void findInShard(ValueScan.Source source, Queue<FindValueRows.RowRange> ranges) {
    NavigableMap<Integer, SplitRows> splits = new ConcurrentSkipListMap<>();
    AtomicLong foundCount = new AtomicLong();
    files.readSplits(
        source,
        split -> {
          // Once earlier splits have enough rows, the others are read only for the checksum.
          if (foundCount.get() < request.rowLimit() || split.getIndex() < splits.lastKey()) {
            SplitRows rows = findInSplit(split);
            splits.put(split.getIndex(), rows);
            foundCount.addAndGet(rows.found.cardinality());
          }
        });
    long firstRowIndex = 0;
    long remainingCount = request.rowLimit();
    for (SplitRows split : splits.values()) {
      // No gap is shorter than its varint, except for a first gap of 0.
      ByteCursor gaps = new ByteCursor(new byte[split.found.length() + 1], 0);
      int previous = 0;
      for (int row = split.found.nextSetBit(0);
          row >= 0 && remainingCount > 0;
          row = split.found.nextSetBit(row + 1)) {
        gaps.writeVarint(row - previous);
        previous = row;
        remainingCount--;
      }
      if (gaps.position > 0) {
        ranges.add(
            new FindValueRows.RowRange(
                source.shardIndex(), firstRowIndex, Arrays.copyOf(gaps.data, gaps.position)));
      }
      firstRowIndex += split.rowCount;
    }
  }

  private SplitRows findInSplit(ShardReader.Split split) {
    JoinKey key = request.scan().keys().getFirst();
    KeyReader reader = new KeyReader();
    SplitRows rows = new SplitRows();
    int[] hashes = new int[KeyReader.BLOCK_ROW_COUNT];
    int[] indexes = new int[KeyReader.BLOCK_ROW_COUNT];
    split.parse(batch ->
        reader.readKey(
            batch,
            key.listColumns(request.scan().schemas().get(key.tableIndex())),
            key,
            files.compileCondition(key),
            (values, _, rowCount) -> {
              hasher.hashAll(values, rowCount, hashes);
              var _ = table.findAll(values, rowCount, hashes, indexes);
              for (int i = 0; i < rowCount; i++) {
                if (indexes[i] > 0) {
                  rows.found.set(rows.rowCount + i);
                }
              }
              rows.rowCount += rowCount;
            }));
    return rows;
  }
}
