package dev.keymine.engine.incremental.worker;

import dev.keymine.common.Hashes;
import dev.keymine.engine.incremental.protocol.NewRows;
import dev.keymine.engine.incremental.protocol.RowRequests;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.Witnesses;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** Executes {@link RowRequests.MatchRows} on one partition. A hash only selects a slot. */
public final class RecordMatcher {
  /** The scratch memory of an unmatched record: the copies of its offset, and one code. */
  private static final int BYTES_PER_UNMATCHED_RECORD = 3 * Integer.BYTES + Long.BYTES;

  /** A stream buffers each word of a result before it allocates the array. */
  private static final int BYTES_PER_RESULT_WORD = 2 * Long.BYTES;

  private final RecordLayout layout;
  private final LongConsumer reserveBytes;
  private final long[] records;
  private final int wordCount;
  private final int idField;

  /** By word of a record, the bits of its codes. */
  private final long[] codeMasks;

  /** One more than the offset of the first record with some codes, or 0 for an empty slot. */
  private final int[] slots;

  /** By slot, its flagged records less its unflagged ones. */
  private final int[] surpluses;

  /**
   * {@code records} end in one word of padding. {@code reserveBytes} is called before each
   * allocation that grows with them.
   */
  public RecordMatcher(RecordLayout layout, long[] records, LongConsumer reserveBytes) {
    this.reserveBytes = reserveBytes;
    this.layout = layout;
    this.records = records;
    wordCount = layout.getWordCount();
    idField = layout.columnIndexes().length - 2;
    codeMasks = new long[wordCount];
    Arrays.setAll(
        codeMasks,
        w ->
            RecordLayout.createMask(
                Math.clamp(layout.offsets()[idField] - (long) w * Long.SIZE, 0, Long.SIZE)));
    int slotCount = 4 * Integer.highestOneBit(records.length / wordCount + 1);
    reserveBytes.accept(2L * Integer.BYTES * slotCount);
    slots = new int[slotCount];
    surpluses = new int[slots.length];
  }

  /** Returns the arrays of {@code records}, which have no padding, as one that has. */
  public static long[] concatenateRecords(List<long[]> records) {
    return LongStream.concat(records.stream().flatMapToLong(Arrays::stream), LongStream.of(0))
        .toArray();
  }

  /** Returns the unmatched records as ids and digests. A matcher serves one call. */
  public RowRequests.UnmatchedRows findUnmatchedRows(List<int[]> digestColumnIndexes) {
    int[] offsets = findUnmatchedOffsets(Math.max(1, digestColumnIndexes.size()));
    int[] deletedOffsets = Arrays.stream(offsets).filter(offset -> getSign(offset) < 0).toArray();
    return new RowRequests.UnmatchedRows(
        Arrays.stream(offsets)
            .filter(offset -> getSign(offset) > 0)
            .mapToLong(offset -> layout.readField(records, offset, idField))
            .toArray(),
        digestColumnIndexes.stream()
            .map(columnIndexes -> computeDigests(deletedOffsets, columnIndexes))
            .toArray(long[][]::new),
        new long[0],
        countRowsByShard());
  }

  /** Returns the unmatched records whole, and {@code digestKindCount} empty lists of digests. */
  RowRequests.UnmatchedRows findUnmatchedRecords(int digestKindCount) {
    return new RowRequests.UnmatchedRows(
        new long[0],
        new long[digestKindCount][0],
        Arrays.stream(findUnmatchedOffsets(wordCount))
            .boxed()
            .flatMapToLong(offset -> Arrays.stream(records, offset, offset + wordCount))
            .toArray(),
        countRowsByShard());
  }

  /**
   * Records with equal codes are interchangeable, so the surplus of either kind is unmatched. Also
   * reserves {@code resultWordCount} words of the caller's result for each of those.
   */
  private int[] findUnmatchedOffsets(int resultWordCount) {
    int recordCount = (records.length - 1) / wordCount;
    reserveBytes.accept((long) Integer.BYTES * recordCount);
    int[] slotsByRecord = new int[recordCount];
    for (int i = 0; i < slotsByRecord.length; i++) {
      slotsByRecord[i] = assignSlot(i * wordCount);
      surpluses[slotsByRecord[i]] += getSign(i * wordCount);
    }
    int unmatchedCount = Arrays.stream(surpluses).map(Math::abs).sum();
    reserveBytes.accept(
        unmatchedCount
            * (BYTES_PER_UNMATCHED_RECORD + (long) BYTES_PER_RESULT_WORD * resultWordCount));
    int[] offsets = new int[unmatchedCount];
    int offsetCount = 0;
    for (int i = 0; i < slotsByRecord.length; i++) {
      int sign = getSign(i * wordCount);
      if (Integer.signum(surpluses[slotsByRecord[i]]) == sign) {
        surpluses[slotsByRecord[i]] -= sign;
        offsets[offsetCount++] = i * wordCount;
      }
    }
    return offsets;
  }

  /** The records of one shard arrive in runs, so few of them update the map. */
  private Map<Integer, Long> countRowsByShard() {
    int recordCount = (records.length - 1) / wordCount;
    Map<Integer, Long> rowCounts = new HashMap<>();
    for (int start = 0, end = 0; start < recordCount; start = end) {
      int shardId = getShardId(start * wordCount);
      while (end < recordCount && getShardId(end * wordCount) == shardId) {
        end++;
      }
      rowCounts.merge(shardId, (long) end - start, Long::sum);
    }
    return rowCounts;
  }

  /** Returns the record's shard index, or its complement if the record is not flagged. */
  private int getShardId(int offset) {
    int shardIndex = NewRows.getShardIndex(layout.readField(records, offset, idField));
    return getSign(offset) > 0 ? shardIndex : ~shardIndex;
  }

  private long[] computeDigests(int[] offsets, int[] columnIndexes) {
    long[] codes = new long[offsets.length];
    long[] digests = new long[offsets.length];
    CodeSource rows =
        CodeSource.of(
            offsets.length,
            columnIndex -> {
              int field = layout.findField(columnIndex);
              Arrays.setAll(codes, i -> layout.readField(records, offsets[i], field));
              return codes;
            });
    Witnesses.computeDigests(rows, columnIndexes, digests);
    return digests;
  }

  private int getSign(int offset) {
    return layout.readField(records, offset, idField + 1) == 0 ? -1 : 1;
  }

  private int assignSlot(int offset) {
    long hash = 0;
    for (int w = 0; w < wordCount; w++) {
      hash = Hashes.addWord(hash, records[offset + w] & codeMasks[w]);
    }
    int slot = (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1));
    while (slots[slot] != 0 && !haveEqualCodes(offset, slots[slot] - 1)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    if (slots[slot] == 0) {
      slots[slot] = offset + 1;
    }
    return slot;
  }

  private boolean haveEqualCodes(int firstOffset, int secondOffset) {
    long difference = 0;
    for (int w = 0; w < wordCount; w++) {
      difference |= (records[firstOffset + w] ^ records[secondOffset + w]) & codeMasks[w];
    }
    return difference == 0;
  }
}
