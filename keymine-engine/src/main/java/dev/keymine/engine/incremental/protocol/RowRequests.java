package dev.keymine.engine.incremental.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.rpc.Request;
import java.util.List;
import java.util.Map;

/** The shuffles whose single stream can have the fields that {@link NewRows} defines. */
public final class RowRequests {
  private RowRequests() {}

  /**
   * Executes {@code request} on the rows of {@code scope}. The receipt's skipped rows make up the
   * difference to the shards' rows.
   */
  public record PackScopedRows(JobTag tag, PackRows request, NewRowScope scope)
      implements Request<PackRows.Receipt> {}

  /**
   * Executes {@code request} on shards of two snapshots. A negative part id is the complement of a
   * shard index under {@code baselineEncodingId}. The rows of the other parts are flagged as new.
   */
  public record PackChangedShards(JobTag tag, PackRows request, String baselineEncodingId)
      implements Request<PackRows.Receipt> {}

  /**
   * Makes a reducer of {@link PackChangedShards} pair flagged and unflagged records with equal
   * codes, using each at most once. The last two fields of a record are its id and its flag.
   *
   * @param digestColumnIndexes the table columns of each kind of digest
   * @param spread whether equal records may be on other reducers, so that the driver must match the
   *     rest
   */
  public record MatchRows(
      JobTag tag,
      StreamInput input,
      long recordCount,
      List<int[]> digestColumnIndexes,
      boolean spread)
      implements Request<UnmatchedRows> {}

  /**
   * The reply to {@link MatchRows}.
   *
   * @param deletedDigests for each kind of digest, those of the unflagged records
   * @param records of a spread request, the unmatched records in place of their ids and digests
   * @param comparedRowCounts the matched and unmatched records by the shard index in their id,
   *     which is complemented for unflagged records
   */
  public record UnmatchedRows(
      long[] newRowIds,
      long[][] deletedDigests,
      long[] records,
      Map<Integer, Long> comparedRowCounts) {}
}
