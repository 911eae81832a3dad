package dev.keymine.kernel.level;

import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link CandidateRound} checks. All reducers of a shuffle get the same task.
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
public record CandidateTask(
    ItemBlock candidates,
    ColumnSet route,
    ColumnSet path,
    ColumnSet sentColumns,
    int[] widths,
    ColumnSet distinctNullColumns,
    int chunkRowCount,
    int[] pairLimits,
    int reportLimit,
    Report report) {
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
}
