package dev.keymine.engine.incremental.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PackedLongs;
import dev.keymine.engine.incremental.protocol.KeyFilter;
import dev.keymine.engine.incremental.protocol.KeyRequests;
import dev.keymine.engine.incremental.protocol.NewRows;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.engine.shuffle.worker.RowSelection;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Answers {@link KeyRequests} on some parts of a worker. */
final class KeyLister {
  private final List<Chunk> chunks;
  private final List<FlaggedChunk> views;
  private final Compute compute;

  KeyLister(List<Chunk> chunks, NewRows newRows, Compute compute) {
    this.chunks = chunks;
    this.compute = compute;
    views = FlaggedChunk.flagChunks(chunks, newRows);
  }

  KeyRequests.MaxCodes findMaxOldCodes(int[] columnIndexes) {
    long[] maxCodes = new long[columnIndexes.length];
    for (int c = 0; c < maxCodes.length; c++) {
      int columnIndex = columnIndexes[c];
      LongAccumulator maxCode = new LongAccumulator(Math::max, -1);
      scanRows(
          /* selectsNewRows= */ false,
          rows ->
              maxCode.accumulate(findMaximum(rows.readColumn(columnIndex), rows.getRowCount())));
      maxCodes[c] = maxCode.get();
    }
    return new KeyRequests.MaxCodes(Chunk.countRows(chunks), maxCodes);
  }

  KeyRequests.NewRowCount countNewRows(List<BucketFilter> filters) {
    AtomicLong newRowCount = new AtomicLong();
    scanRows(
        /* selectsNewRows= */ true,
        rows -> {
          filters.forEach(rows::apply);
          newRowCount.addAndGet(rows.getRowCount());
        });
    return new KeyRequests.NewRowCount(Chunk.countRows(chunks), newRowCount.get());
  }

  KeyRequests.KeyLists listKeys(List<KeyRequests.Query> queries, boolean nullsDistinct) {
    return new KeyRequests.KeyLists(
        Chunk.countRows(chunks),
        queries.stream().map(query -> runQuery(query, nullsDistinct)).toList());
  }

  private KeyRequests.KeyList runQuery(KeyRequests.Query query, boolean nullsDistinct) {
    Set<Long> keys = ConcurrentHashMap.newKeySet();
    Set<Long> exclusiveKeys = ConcurrentHashMap.newKeySet();
    AtomicLong nullRowCount = new AtomicLong();
    BooleanSupplier hasOverflowed = () -> keys.size() + exclusiveKeys.size() > query.keyLimit();
    KeyFilter filter = query.oldKeyFilter();
    scanRows(
        /* selectsNewRows= */ filter == null,
        rows -> {
          if (hasOverflowed.getAsBoolean()) {
            return;
          }
          int rowCount = rows.getRowCount();
          rows.computeKeys(query.key(), nullsDistinct);
          rows.removeDropped();
          nullRowCount.addAndGet(rowCount - rows.getRowCount());
          if (filter == null) {
            addNewKeys(rows, query, keys, exclusiveKeys);
          } else {
            addPassingKeys(rows, filter, keys);
          }
        });
    boolean overflowed = hasOverflowed.getAsBoolean();
    return new KeyRequests.KeyList(
        packKeys(overflowed ? Set.of() : keys),
        packKeys(overflowed ? Set.of() : exclusiveKeys),
        nullRowCount.get(),
        overflowed);
  }

  private static PackedLongs packKeys(Set<Long> keys) {
    return PackedLongs.pack(keys.stream().mapToLong(Long::longValue).toArray());
  }

  private static void addNewKeys(
      RowSelection rows, KeyRequests.Query query, Set<Long> keys, Set<Long> exclusiveKeys) {
    boolean[] exclusive = new boolean[rows.getRowCount()];
    for (int c = 0; c < query.maxOldCodes().length; c++) {
      long[] codes = rows.readColumn(query.key().columnIndexes()[c]);
      for (int i = 0; i < exclusive.length; i++) {
        exclusive[i] |= codes[i] > query.maxOldCodes()[c];
      }
    }
    for (int i = 0; i < exclusive.length; i++) {
      if (!exclusive[i] || query.listsExclusiveKeys()) {
        (exclusive[i] ? exclusiveKeys : keys).add(rows.getKeys()[i]);
      }
    }
  }

  private static void addPassingKeys(RowSelection rows, KeyFilter filter, Set<Long> target) {
    long[] keys = rows.getKeys();
    for (int i = 0, count = rows.getRowCount(); i < count; i++) {
      if (filter.mayContain(keys[i])) {
        target.add(keys[i]);
      }
    }
  }

  /** Passes the new or the old rows of each chunk that has any to {@code visit}, concurrently. */
  private void scanRows(boolean selectsNewRows, Consumer<RowSelection> visit) {
    ChunkScan.scanChunks(
        compute,
        chunks,
        (rows, i) -> {
          BitSet newRows = views.get(i).newRows;
          int rowCount = views.get(i).rowCount;
          int selectedCount =
              selectsNewRows ? newRows.cardinality() : rowCount - newRows.cardinality();
          if (selectedCount == 0) {
            return;
          }
          rows.selectAll(chunks.get(i));
          if (selectedCount < rowCount) {
            for (int row = 0; row < rowCount; row++) {
              rows.getDropped()[row] = newRows.get(row) != selectsNewRows;
            }
            rows.removeDropped();
          }
          visit.accept(rows);
        });
  }

  private static long findMaximum(long[] codes, int count) {
    long maximum = -1;
    for (int i = 0; i < count; i++) {
      maximum = Math.max(maximum, codes[i]);
    }
    return maximum;
  }
}
