package dev.keymine.engine.search.level.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.ScanReceipt;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.rpc.Request;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The requests that decide a rule without a shuffle. A <em>minority</em> row lacks the usual RHS of
 * its LHS value, so every pair that violates the rule has one.
 */
public final class MinorityRowProtocol {
  private MinorityRowProtocol() {}

  /**
   * The rows of some shards that pass {@code scope}, and whose {@code lhs} is one of {@code
   * lhsValues}.
   *
   * @param columnIndexes the table index of each bit of an agree set, from bit 1 on
   */
  public record Groups(
      JobTag tag,
      String encodingId,
      int[] shardIndexes,
      List<BucketFilter> scope,
      ShuffleKey lhs,
      long[] lhsValues,
      int rhsBit,
      int[] columnIndexes,
      boolean nullsDistinct) {}

  /**
   * A row of one of the groups.
   *
   * @param group the index of its LHS value
   * @param codes one for each of the groups' columns
   */
  public record Row(int group, long[] codes) {}

  /**
   * Asks for up to {@code groupLimit} rows of each group, and {@code totalLimit} in all.
   *
   * @param usualCodes by group, the RHS whose rows are left out; or null
   */
  public record FindMinorityRows(
      Groups groups, long @Nullable [] usualCodes, int groupLimit, int totalLimit)
      implements Request<MinorityRows> {}

  /**
   * What a shard holder found.
   *
   * @param groupSizes by group, all its rows
   * @param otherLhsValues if there is a scope, up to {@code totalLimit} values of its rows that are
   *     in no group
   */
  public record MinorityRows(
      List<Row> rows, long[] groupSizes, Set<Long> otherLhsValues, long rowCount)
      implements ScanReceipt {}

  /**
   * Asks for the maximal agree sets of each of {@code minorityRows} with the rows of its group that
   * have another RHS.
   */
  public record CompareMinorityRows(
      Groups groups,
      List<Row> minorityRows,
      ColumnSet coverRhs,
      int[] digestColumnIndexes,
      int setLimit)
      implements Request<Comparison> {}

  /** The sets are {@code complete} unless the distinct ones exceeded their limit. */
  public record Comparison(Witnesses witnesses, boolean complete, long rowCount)
      implements ScanReceipt {}
}
