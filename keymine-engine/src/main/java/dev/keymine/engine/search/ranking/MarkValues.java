package dev.keymine.engine.search.ranking;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.ScanReceipt;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Asks for a bitmap of the values of each of {@code keys}, which are exact and have few bits.
 *
 * @param nullsDistinct whether the rows with a NULL in a key are counted instead of marked
 */
public record MarkValues(
    JobTag tag, String encodingId, int[] shardIndexes, List<ShuffleKey> keys, boolean nullsDistinct)
    implements Request<MarkValues.Receipt> {
  /** Both arrays are by key. */
  public record Receipt(long rowCount, long[][] bitmaps, long[] nullRowCounts)
      implements ScanReceipt {}

  /** Returns the length of the bitmap of a key of {@code bits} bits. */
  static int countWords(int bits) {
    return Math.ceilDiv(1 << bits, Long.SIZE);
  }
}
