package dev.keymine.engine.search.region.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.ScanReceipt;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.rpc.Request;
import java.util.List;
import java.util.Map;

/**
 * Asks a shard holder which columns are constant in each group of rows that pass {@code scope} and
 * have one {@code key}.
 *
 * @param columnIndexes table indexes
 */
public record MeasureGroups(
    JobTag tag,
    String encodingId,
    int[] shardIndexes,
    List<BucketFilter> scope,
    ShuffleKey key,
    int[] columnIndexes)
    implements Request<MeasureGroups.Reply> {
  /** A reply with more groups lacks some. */
  public static final int MAX_GROUP_COUNT = 128;

  /** Stands for the code of a column that is not constant. No code is negative. */
  public static final long VARYING = -1;

  /** {@code codesByKey} has each group's code of each column, or {@link #VARYING}. */
  public record Reply(Map<Long, long[]> codesByKey, long rowCount) implements ScanReceipt {}

  /** Adds rows whose columns have {@code codes} to the group {@code key} of {@code codesByKey}. */
  public static void addGroup(Map<Long, long[]> codesByKey, long key, long[] codes) {
    long[] known = codesByKey.get(key);
    if (known == null && codesByKey.size() <= MAX_GROUP_COUNT) {
      codesByKey.put(key, codes.clone());
    }
    for (int i = 0; known != null && i < known.length; i++) {
      known[i] = known[i] == codes[i] ? codes[i] : VARYING;
    }
  }
}
