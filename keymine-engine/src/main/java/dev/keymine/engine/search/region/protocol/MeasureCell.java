package dev.keymine.engine.search.region.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.ScanReceipt;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.rpc.Request;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Asks a holder, for each key value of the last filter of {@code scope}, for the number of its rows
 * that pass, and for <em>examples</em>: two or more of those rows, if it has as many, that vary in
 * every column in which all of them do.
 *
 * @param columnIndexes table indexes
 */
public record MeasureCell(
    JobTag tag,
    String encodingId,
    int[] shardIndexes,
    List<BucketFilter> scope,
    int[] columnIndexes)
    implements Request<MeasureCell.Reply> {

  /** Each of {@code examples} has the codes of another row in the requested columns. */
  public record Cell(List<long[]> examples, long rowCount) {}

  /** {@code cells} are in the order of the sorted key values. */
  public record Reply(List<Cell> cells, long rowCount) implements ScanReceipt {}

  /** Adds {@code row} if {@code examples} need it. No row may be offered twice. */
  public static void offerExample(List<long[]> examples, long[] row) {
    if (examples.size() < 2
        || IntStream.range(0, row.length)
            .anyMatch(
                field -> row[field] != examples.getFirst()[field] && isConstant(examples, field))) {
      examples.add(row);
    }
  }

  public static boolean isConstant(List<long[]> examples, int field) {
    return examples.stream().allMatch(row -> row[field] == examples.getFirst()[field]);
  }
}
