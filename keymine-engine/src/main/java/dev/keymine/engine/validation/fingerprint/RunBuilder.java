package dev.keymine.engine.validation.fingerprint;

import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.shuffle.worker.RowSelection;
import dev.keymine.engine.validation.protocol.FingerprintPlan;
import java.util.ArrayList;
import java.util.List;

/** Turns chunks of rows into runs of records that are grouped by partition. For one thread. */
final class RunBuilder {
  /** The cache and the chunk's records together stay in the second-level CPU cache. */
  private static final int MAX_MERGE_WORD_COUNT = 1 << 16;

  private final FingerprintPlan plan;
  private final MemoryAccount memory;
  private final int runRecordCount;
  private final RowSelection selection;
  private final MergeCache cache;
  private final List<Run> runs = new ArrayList<>();

  /** Word-major, so that packing a column is a vectorizable loop. */
  private final long[][] words;

  /** Relative to the plan's first partition. */
  private final short[] partitions;

  private int size;
  private long nullRowCount;

  /** Word-aligned records; those of partition {@code p} end at record {@code ends[p]}. */
  record Run(long[] records, int[] ends) {
    int getStart(int partition) {
      return partition == 0 ? 0 : ends[partition - 1];
    }
  }

  /** Creates a builder for any of {@code chunks}, whose runs have about {@code runRecordCount}. */
  RunBuilder(FingerprintPlan plan, List<Chunk> chunks, int runRecordCount, MemoryAccount memory) {
    this.plan = plan;
    this.memory = memory;
    this.runRecordCount = runRecordCount;
    selection = new RowSelection(chunks);
    int wordCount = plan.layout().getWordCount();
    int capacity = runRecordCount + selection.getKeys().length;
    int slotCount =
        Integer.highestOneBit(
            Math.max(2, Math.min(runRecordCount, MAX_MERGE_WORD_COUNT / (wordCount + 1))));
    memory.reserve(((long) capacity + slotCount) * (wordCount + 1) * Long.BYTES);
    words = new long[wordCount][capacity];
    partitions = new short[capacity];
    cache = new MergeCache(plan, slotCount);
  }

  void addChunk(Chunk chunk) {
    selectRows(chunk);
    int count = selection.getRowCount();
    splitFingerprints(selection.getKeys(), count);
    plan.layout().packCodes(selection, words, size);
    if (plan.hasNullFlag()) {
      for (int columnIndex : plan.layout().columnIndexes()) {
        flagNulls(selection.readColumn(columnIndex), count);
      }
    }
    size = cache.removeRepeats(words, partitions, size, size + count);
    if (size >= runRecordCount) {
      finishRun();
    }
  }

  /** Returns all runs, after the last chunk. */
  List<Run> finishRuns() {
    if (size > 0) {
      finishRun();
    }
    return runs;
  }

  /** Returns the rows of the plan's partitions that have a NULL in the key which equals nothing. */
  long getNullRowCount() {
    return nullRowCount;
  }

  /** Selects the rows of the plan's partitions, with their fingerprints as keys. */
  private void selectRows(Chunk chunk) {
    selection.selectAll(chunk);
    selection.computeKeys(plan.key(), plan.nullsDistinct());
    long[] fingerprints = selection.getKeys();
    int count = selection.getRowCount();
    plan.convertToFingerprints(fingerprints, count);
    if (plan.nullsDistinct() || plan.getFraction() < 1) {
      boolean[] dropped = selection.getDropped();
      int shift = plan.getRemainderBits();
      int partitionMask = (1 << plan.partitionBits()) - 1;
      int start = plan.startPartition();
      int partitionCount = plan.getPartitionCount();
      int nullCount = 0;
      for (int i = 0; i < count; i++) {
        boolean outside =
            ((int) (fingerprints[i] >>> shift) - start & partitionMask) >= partitionCount;
        nullCount += dropped[i] && !outside ? 1 : 0;
        dropped[i] |= outside;
      }
      nullRowCount += nullCount;
      selection.removeDropped();
    }
  }

  private void splitFingerprints(long[] fingerprints, int count) {
    int shift = plan.getRemainderBits();
    long remainderMask = RecordLayout.createMask(shift);
    // With a single partition the shift may be 64, which Java takes as 0.
    int partitionMask = (1 << plan.partitionBits()) - 1;
    int start = plan.startPartition();
    long[] firstWords = words[0];
    for (int i = 0; i < count; i++) {
      firstWords[size + i] = fingerprints[i] & remainderMask;
      partitions[size + i] = (short) ((int) (fingerprints[i] >>> shift) - start & partitionMask);
    }
  }

  private void flagNulls(long[] codes, int count) {
    long flag = 1L << plan.getRemainderBits();
    for (int i = 0; i < count; i++) {
      words[0][size + i] |= codes[i] == EncodedShard.NULL_CODE ? flag : 0;
    }
  }

  /** Empties the buffer into a run, by a counting sort. */
  private void finishRun() {
    int wordCount = words.length;
    memory.reserve(
        (long) size * wordCount * Long.BYTES + (long) plan.getPartitionCount() * Integer.BYTES);
    int[] positions = new int[plan.getPartitionCount()];
    for (int i = 0; i < size; i++) {
      positions[partitions[i]]++;
    }
    int total = 0;
    for (int partition = 0; partition < positions.length; partition++) {
      int partitionSize = positions[partition];
      positions[partition] = total;
      total += partitionSize;
    }
    long[] records = new long[size * wordCount];
    if (wordCount == 1) {
      scatterWords(positions, records);
    } else {
      scatterRecords(positions, records);
    }
    runs.add(new Run(records, positions));
    size = 0;
  }

  private void scatterWords(int[] positions, long[] records) {
    long[] firstWords = words[0];
    for (int i = 0; i < size; i++) {
      records[positions[partitions[i]]++] = firstWords[i];
    }
  }

  private void scatterRecords(int[] positions, long[] records) {
    long[] firstWords = words[0];
    long[] secondWords = words[1];
    for (int i = 0; i < size; i++) {
      int start = positions[partitions[i]]++ * words.length;
      records[start] = firstWords[i];
      records[start + 1] = secondWords[i];
      for (int w = 2; w < words.length; w++) {
        records[start + w] = words[w][i];
      }
    }
  }
}
