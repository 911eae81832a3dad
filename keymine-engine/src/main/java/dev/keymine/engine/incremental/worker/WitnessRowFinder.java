package dev.keymine.engine.incremental.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.incremental.protocol.FindWitnessRows;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.shuffle.protocol.Witnesses;
import dev.keymine.engine.shuffle.worker.LongIndex;
import dev.keymine.engine.shuffle.worker.RowSelection;
import dev.keymine.lattice.SetList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Scans a worker's rows for the digests of witnesses. */
final class WitnessRowFinder {
  private static final int ROWS_PER_DIGEST = 2;

  private final FindWitnessRows request;
  private final LongIndex index;
  private final KeyFilter filter;
  private final AtomicIntegerArray rowCountsByDigest;
  private final AtomicInteger remainingRowCount;

  /** The codes of each row, and then its digest. */
  @GuardedBy("this")
  private final SetList rows;

  WitnessRowFinder(FindWitnessRows request, MemoryAccount memory) {
    this.request = request;
    index = new LongIndex(request.digests());
    filter = new KeyFilter(request.digests().length, memory);
    filter.addKeys(request.digests(), request.digests().length);
    rowCountsByDigest = new AtomicIntegerArray(request.digests().length);
    remainingRowCount = new AtomicInteger(request.rowLimit());
    rows = new SetList(request.columnIndexes().length + 1);
  }

  FindWitnessRows.Reply findRows(List<Chunk> chunks, Compute compute) {
    ChunkScan.scanChunks(
        compute,
        chunks,
        () -> new RowSelection(chunks),
        (selection, i) -> scanChunk(chunks.get(i), selection));
    synchronized (this) {
      long[][] columns = rows.toArrays();
      return new FindWitnessRows.Reply(
          Arrays.copyOf(columns, columns.length - 1), columns[columns.length - 1]);
    }
  }

  private void scanChunk(Chunk chunk, RowSelection selection) {
    selection.selectAll(chunk);
    long[] digests = selection.getKeys();
    Witnesses.computeDigests(selection, request.digestColumnIndexes(), digests);
    filter.removeAbsentKeys(selection);
    for (int i = 0; i < selection.getRowCount(); i++) {
      selection.getDropped()[i] = !admitRow(index.find(digests[i]));
    }
    selection.removeDropped();
    int count = selection.getRowCount();
    long[][] columns = new long[request.columnIndexes().length + 1][];
    for (int c = 0; c < columns.length; c++) {
      columns[c] =
          Arrays.copyOf(
              c < columns.length - 1 ? selection.readColumn(request.columnIndexes()[c]) : digests,
              count);
    }
    synchronized (this) {
      rows.addAll(columns, count);
    }
  }

  private boolean admitRow(int digestIndex) {
    return digestIndex >= 0
        && rowCountsByDigest.get(digestIndex) < ROWS_PER_DIGEST
        && rowCountsByDigest.incrementAndGet(digestIndex) <= ROWS_PER_DIGEST
        && remainingRowCount.decrementAndGet() >= 0;
  }
}
