package dev.keymine.engine.incremental.protocol;

import dev.keymine.engine.encoding.protocol.EncodingProtocol.PackedLongs;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.ScanReceipt;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests by which a driver learns which keys new rows share with old ones. */
public final class KeyRequests {
  private KeyRequests() {}

  /** Parts of one worker, and their new rows. */
  public record Source(String encodingId, int[] splitIds, NewRows newRows) {}

  /** Asks for the highest code of each column among the old rows, or -1 if there are none. */
  public record FindMaxOldCodes(JobTag tag, Source source, int[] columnIndexes)
      implements Request<MaxCodes> {}

  /** The reply to {@link FindMaxOldCodes}. */
  public record MaxCodes(long rowCount, long[] codes) implements ScanReceipt {}

  /** Asks how many new rows pass {@code filters}. */
  public record CountNewRows(JobTag tag, Source source, List<BucketFilter> filters)
      implements Request<NewRowCount> {}

  /** The reply to {@link CountNewRows}. */
  public record NewRowCount(long rowCount, long newRowCount) implements ScanReceipt {}

  /** Asks for distinct keys. With {@code nullsDistinct}, a row with a NULL in the key has none. */
  public record ListKeys(JobTag tag, Source source, boolean nullsDistinct, List<Query> queries)
      implements Request<KeyLists> {}

  /**
   * The keys of the new rows or, if {@code oldKeyFilter} is present, of the old rows that pass it.
   *
   * @param maxOldCodes by column of {@code key}. A key with a higher code is <em>exclusive</em> to
   *     the new rows.
   * @param listsExclusiveKeys whether to return those keys too
   * @param keyLimit the most keys to return
   */
  public record Query(
      ShuffleKey key,
      long[] maxOldCodes,
      @Nullable KeyFilter oldKeyFilter,
      boolean listsExclusiveKeys,
      int keyLimit) {}

  /** The reply to {@link ListKeys}, by query. */
  public record KeyLists(long rowCount, List<KeyList> lists) implements ScanReceipt {}

  /**
   * The answer to one query.
   *
   * @param keys those that are not exclusive
   * @param nullRowCount the rows without a key
   * @param overflowed whether the keys exceed the limit, which voids the other components
   */
  public record KeyList(
      PackedLongs keys, PackedLongs exclusiveKeys, long nullRowCount, boolean overflowed) {}
}
