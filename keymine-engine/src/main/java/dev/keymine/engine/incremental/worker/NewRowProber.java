package dev.keymine.engine.incremental.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.incremental.protocol.ProbeNewRows;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.shuffle.protocol.CodeSource;
import dev.keymine.engine.shuffle.protocol.Witnesses;
import dev.keymine.engine.shuffle.worker.RowSelection;
import dev.keymine.lattice.AgreeSetCollector;
import dev.keymine.lattice.ColumnSet;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Checks one item on a worker: each row of its shards looks up the new rows with the same key. Only
 * a pair whose RHS differs is compared in full, so a hash collision costs one comparison.
 */
final class NewRowProber {
  /** The chunks that one compute task adds to the index. */
  private static final int INDEXED_CHUNK_COUNT = 8;

  private final ProbeNewRows request;
  private final ProbeNewRows.Probe probe;
  private final ReplicatedRows newRows;
  private final NewRowIndex index;
  private final Witnesses.Builder witnesses;
  private final AgreeSetCollector agreeSets;

  /** Negative once a pair has been left out. */
  private final AtomicLong remainingPairCount;

  /** By head, whether an old row has its key. Tasks only ever set it. */
  private final boolean[] matched;

  NewRowProber(
      ProbeNewRows request,
      ProbeNewRows.Probe probe,
      ReplicatedRows newRows,
      MemoryAccount memory) {
    this.request = request;
    this.probe = probe;
    this.newRows = newRows;
    index = new NewRowIndex(newRows, probe, request.nullsDistinct(), memory);
    witnesses = new Witnesses.Builder(probe.item().lhs().words().length);
    agreeSets = new AgreeSetCollector(probe.item().lhs().words().length);
    remainingPairCount = new AtomicLong(request.pairLimit());
    matched = new boolean[probe.countsValues() ? newRows.countRows() : 0];
  }

  ProbeNewRows.Outcome probeChunks(List<Chunk> chunks, Compute compute) {
    buildIndex(compute);
    long[] firstRows = Chunk.listFirstRows(chunks);
    ChunkScan.scanChunks(
        compute,
        chunks,
        () -> new NewRowIndex.Buffers(chunks),
        (buffers, i) -> {
          if (remainingPairCount.get() >= 0) {
            probeChunk(chunks.get(i), firstRows[i], buffers);
          }
        });
    BitSet unmatched = new BitSet();
    if (probe.countsValues()) {
      index.getDistinctRows().stream().filter(row -> !matched[row]).forEach(unmatched::set);
    }
    return new ProbeNewRows.Outcome(
        witnesses.build(), remainingPairCount.get() < 0, unmatched.toLongArray());
  }

  private void buildIndex(Compute compute) {
    List<Chunk> chunks = newRows.listChunks();
    NewRowIndex.Buffers buffers = new NewRowIndex.Buffers(chunks);
    for (int start = 0; start < chunks.size(); start += INDEXED_CHUNK_COUNT) {
      List<Chunk> batch =
          chunks.subList(start, Math.min(start + INDEXED_CHUNK_COUNT, chunks.size()));
      compute.runAll(1, _ -> batch.forEach(chunk -> index.addChunk(chunk, buffers)));
    }
  }

  private void probeChunk(Chunk chunk, long firstRowInShard, NewRowIndex.Buffers buffers) {
    index.matchChunk(chunk, buffers);
    RowSelection selection = buffers.selection;
    int count = selection.getRowCount();
    int firstNewRow = newRows.findFirstRow(chunk.shardIndex());
    for (int i = 0; i < count && probe.countsValues() && firstNewRow < 0; i++) {
      // Reading first keeps the threads from invalidating each other's cache lines.
      if (!matched[buffers.heads[i]]) {
        matched[buffers.heads[i]] = true;
      }
    }
    Pairs pairs = new Pairs(firstNewRow < 0 ? Long.MIN_VALUE : firstNewRow + firstRowInShard);
    long[] groups = selection.getKeys();
    for (int i = 0; i < count; i++) {
      if (buffers.differs[i]) {
        pairs.addChain(selection.getRowIndex(i), buffers.heads[i]);
      }
      if (NewRowIndex.getFirstOtherRow(groups[i]) != NewRowIndex.NO_ROW) {
        pairs.addChain(selection.getRowIndex(i), NewRowIndex.getFirstOtherRow(groups[i]));
      }
    }
    compareRows(chunk, pairs.ownRows.build().toArray(), pairs.partnerRows.build().toArray());
  }

  /** The pairs of a row of one chunk and a new row that may violate the item. */
  private final class Pairs {
    final IntStream.Builder ownRows = IntStream.builder();
    final IntStream.Builder partnerRows = IntStream.builder();

    /** The number of the chunk's first row among the new rows; far below 0 if it is old. */
    private final long firstNewRow;

    Pairs(long firstNewRow) {
      this.firstNewRow = firstNewRow;
    }

    void addChain(int rowIndex, int firstPartner) {
      for (int partner = firstPartner;
          partner != NewRowIndex.NO_ROW;
          partner = index.getSuccessor(partner)) {
        if (partner != firstNewRow + rowIndex) {
          if (remainingPairCount.decrementAndGet() < 0) {
            return;
          }
          ownRows.add(rowIndex);
          partnerRows.add(partner);
        }
      }
    }
  }

  private void compareRows(Chunk chunk, int[] ownRows, int[] partnerRows) {
    int count = ownRows.length;
    if (count == 0) {
      return;
    }
    long[] ownCodes = new long[count];
    long[] partnerCodes = new long[count];
    CodeSource own =
        CodeSource.of(
            count,
            columnIndex -> {
              chunk.shard().gatherCodes(chunk.chunkIndex(), columnIndex, ownRows, count, ownCodes);
              return ownCodes;
            });
    CodeSource partners =
        CodeSource.of(
            count,
            columnIndex -> {
              newRows.gatherRows(columnIndex, partnerRows, count, partnerCodes);
              return partnerCodes;
            });
    Witnesses pairs =
        Witnesses.compareRows(
            own,
            partners,
            request.columnIndexes(),
            request.digestColumnIndexes(),
            request.nullsDistinct());
    for (int i = 0; i < count; i++) {
      ColumnSet agreeSet = ColumnSet.read(pairs.agreeSets(), i);
      if (probe.item().isRefutedBy(agreeSet) && agreeSets.add(agreeSet.words())) {
        witnesses.addWitness(agreeSet.words(), pairs.firstDigests()[i], pairs.secondDigests()[i]);
      }
    }
  }
}
