package dev.keymine.engine.rule.protocol;

import dev.keymine.common.Hashes;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Asks for the codes of a sample of the rows. Each row has a <em>draw</em> from 0 to 1, which
 * depends only on its index and the seed of its shard.
 *
 * @param seeds by element of {@code shardIndexes}
 * @param rate every row whose draw is lower is sampled
 * @param values further rows to sample
 */
public record SampleGroups(
    JobTag tag,
    String encodingId,
    int[] shardIndexes,
    long[] seeds,
    int[] columnIndexes,
    double rate,
    List<Values> values)
    implements Request<List<SampleGroups.Rows>> {

  /**
   * Selects the rows that have {@code codes[i]}, and a draw below {@code rates[i]}. The code of
   * several columns is folded from theirs by {@link #appendCode}.
   */
  public record Values(int[] columnIndexes, long[] codes, double[] rates) {
    public static long appendCode(long prefixCode, long code) {
      return Hashes.mixBits(prefixCode) + code;
    }
  }

  /** {@code codes[c][i]} is the code of row {@code i} in the c-th requested column. */
  public record Rows(double[] draws, long[][] codes) {}

  /**
   * Asks how many rows have each of {@code codes[c]} in the column {@code columnIndexes[c]}. The
   * reply has, by column, pairs of an index of its codes and a count that is not 0.
   */
  public record CountValues(
      JobTag tag, String encodingId, int[] shardIndexes, int[] columnIndexes, long[][] codes)
      implements Request<int[][]> {}
}
