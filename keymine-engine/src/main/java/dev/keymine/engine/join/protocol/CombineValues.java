package dev.keymine.engine.join.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.Map;

/**
 * Makes a worker read its files, combine the rows of equal values, and keep the records for {@link
 * PackValues}. A shard that it has read for the same scan is not read again.
 */
public record CombineValues(JobTag tag, ValueScan scan) implements Request<CombineValues.Reply> {
  /**
   * The totals of the scan's shards.
   *
   * @param selectedRowCounts by key, the rows that its {@code where} selects
   * @param valueRowCounts by key, those of them whose value is not NULL
   */
  public record Reply(
      long rowCount,
      Map<Integer, String> failures,
      long recordBytes,
      long[] selectedRowCounts,
      long[] valueRowCounts)
      implements FileReceipt {}
}
