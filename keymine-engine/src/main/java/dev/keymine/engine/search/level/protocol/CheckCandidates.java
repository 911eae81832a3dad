package dev.keymine.engine.search.level.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a reducer for the pairs of rows that violate some candidates. Reducers keep no search state,
 * so a repeated request cannot lose a pair.
 *
 * @param maxRowCount only this many records of each partition are read
 */
public record CheckCandidates(
    JobTag tag, StreamInput input, long recordCount, int maxRowCount, Task task)
    implements Request<CheckCandidates.Reply> {

  /**
   * The part that all reducers share.
   *
   * @param candidates each LHS contains {@code route}, and has only sent columns
   * @param route the columns of the stream's key
   * @param path {@code route}, and the columns that it determines
   * @param sentColumns the bits of the fields of the records, in the same order. Other columns
   *     outside {@code path} count as different in every pair.
   * @param widths by field, the number of its low bits that are compared
   * @param distinctNullColumns the sent columns in which zero bits are a NULL that equals nothing
   * @param chunkRowCount the rows that fit a CPU cache
   * @param pairLimits by candidate, the number of violating pairs at which the violated right-hand
   *     sides are abandoned
   * @param reportLimit the number of reports after which each pair limit is 1
   */
  public record Task(
      ItemBlock candidates,
      ColumnSet route,
      ColumnSet path,
      ColumnSet sentColumns,
      int[] widths,
      ColumnSet distinctNullColumns,
      int chunkRowCount,
      int[] pairLimits,
      int reportLimit,
      Report report) {}

  /** What is reported of the violating pairs. */
  public sealed interface Report {}

  /**
   * Their distinct agree sets.
   *
   * @param digestColumnIndexes the sent table columns that the digests of witnesses cover, or null
   *     for no digests
   */
  public record AgreeSets(int @Nullable [] digestColumnIndexes) implements Report {}

  /** The values of {@code keys} in their rows, as one word for each key. */
  public record RowKeys(List<ShuffleKey> keys) implements Report {}

  /**
   * A sample of them, compared on all bits of the columns of one of {@code items} for each
   * candidate.
   */
  public record Differences(ItemBlock items) implements Report {}

  /**
   * A sampled pair, and the first candidate that it violates.
   *
   * @param pairCount the pairs that it stands for
   * @param lhsWidths by LHS column of the item, the fewest low bits that differ, or 0
   */
  public record Difference(int candidate, double pairCount, int[] lhsWidths, boolean equalRhs) {}

  /**
   * What the reducer found.
   *
   * @param reports agree sets or row keys, in word-major layout
   * @param abandonedIndexes the candidates of which some violating pairs may be unreported
   * @param abandonedRhs the right-hand sides of those pairs, in word-major layout. At least one
   *     pair is reported for each.
   * @param workCount the rows that were split and the pairs that were compared
   */
  public record Reply(
      long[][] reports,
      List<Difference> differences,
      Witnesses witnesses,
      int[] abandonedIndexes,
      long[][] abandonedRhs,
      long workCount) {}
}
