package dev.keymine.engine.search.ranking;

import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.kernel.record.ShuffleKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Counts the distinct values of columns with short codes exactly, by one scan and no shuffle. */
final class BitmapCounter {
  /** A bitmap then stays in the second-level CPU cache. */
  private static final int MAX_KEY_BITS = 23;

  private static final long MAX_BATCH_BYTES = 16 << 20;

  /** A larger bitmap takes more bytes than the fingerprints of the sender's rows. */
  private static final int MAX_BITS_PER_ROW = 16;

  private final ClusterSession session;

  /** The most words of all bitmaps in one sender's reply. */
  private final long maxWordCount;

  BitmapCounter(ClusterSession session) {
    this.session = session;
    long batchBytes =
        Math.min(
            MAX_BATCH_BYTES, session.workers.getMinMemoryBudget().getBytes(Use.CONFLICT_BATCH));
    maxWordCount = batchBytes / Long.BYTES / session.placement.getSplitsByWorker().size();
  }

  /** Returns whether {@link #countValues} accepts the table columns {@code columnIndexes}. */
  boolean canCount(int[] columnIndexes) {
    int bits = createKey(columnIndexes).bits();
    return bits <= MAX_KEY_BITS
        && 1L << bits <= MAX_BITS_PER_ROW * session.placement.getMaxRowCount()
        && MarkValues.countWords(bits) <= maxWordCount;
  }

  /** Returns the distinct values of each list of table columns, under the job's NULL mode. */
  List<Long> countValues(List<int[]> columnLists) {
    List<Long> counts = new ArrayList<>();
    List<ShuffleKey> batch = new ArrayList<>();
    long wordCount = 0;
    for (int[] columnIndexes : columnLists) {
      ShuffleKey key = createKey(columnIndexes);
      wordCount += MarkValues.countWords(key.bits());
      if (wordCount > maxWordCount) {
        counts.addAll(countBatch(List.copyOf(batch)));
        batch.clear();
        wordCount = MarkValues.countWords(key.bits());
      }
      batch.add(key);
    }
    counts.addAll(countBatch(batch));
    return counts;
  }

  private List<Long> countBatch(List<ShuffleKey> keys) {
    if (keys.isEmpty()) {
      return List.of();
    }
    List<MarkValues.Receipt> receipts =
        session.stages.scanTable(shardIndexes ->
            new MarkValues(
                session.tag,
                session.table.getDataId(),
                shardIndexes,
                keys,
                session.options.nullsDistinct()));
    List<Long> counts = new ArrayList<>();
    for (int key = 0; key < keys.size(); key++) {
      long[] union = new long[MarkValues.countWords(keys.get(key).bits())];
      long count = 0;
      for (MarkValues.Receipt receipt : receipts) {
        count += receipt.nullRowCounts()[key] + addBits(receipt.bitmaps()[key], union);
      }
      counts.add(count);
    }
    session.statistics.addCount("bitmap_counts", keys.size());
    return counts;
  }

  /** Returns the bits that {@code union} lacked. */
  private static int addBits(long[] bitmap, long[] union) {
    int newCount = 0;
    for (int word = 0; word < union.length; word++) {
      newCount += Long.bitCount(bitmap[word] & ~union[word]);
      union[word] |= bitmap[word];
    }
    return newCount;
  }

  private ShuffleKey createKey(int[] columnIndexes) {
    int[] codeBits = session.table.getCodeBits(columnIndexes);
    return new ShuffleKey(columnIndexes, codeBits, Arrays.stream(codeBits).sum(), 0);
  }
}
