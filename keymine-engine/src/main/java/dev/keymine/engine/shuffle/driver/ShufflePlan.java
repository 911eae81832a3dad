package dev.keymine.engine.shuffle.driver;

import dev.keymine.engine.shuffle.protocol.SendRows;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.rpc.Request;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one shuffle: those of every bucket whose estimated size is positive.
 *
 * @param wrapRequest returns a sender's request, for streams that are not simply all rows' codes
 * @param locateSplits returns the part ids by sender for each delivery, whose rows the caller must
 *     account for; null for the whole table
 */
public record ShufflePlan(
    List<StreamPlan> streams,
    double[] bucketBytes,
    int reducerCount,
    Function<SendRows, Request<SendRows.Receipt>> wrapRequest,
    @Nullable Supplier<Map<String, int[]>> locateSplits) {
  /** Plans a shuffle of codes. */
  public ShufflePlan(List<StreamPlan> streams, double[] bucketBytes, int reducerCount) {
    this(streams, bucketBytes, reducerCount, request -> request);
  }

  /** Plans a shuffle of the whole table. */
  public ShufflePlan(
      List<StreamPlan> streams,
      double[] bucketBytes,
      int reducerCount,
      Function<SendRows, Request<SendRows.Receipt>> wrapRequest) {
    this(streams, bucketBytes, reducerCount, wrapRequest, null);
  }

  boolean isEmpty() {
    return sumBytes() == 0;
  }

  double sumBytes() {
    double totalBytes = 0;
    for (double bytes : bucketBytes) {
      totalBytes += bytes;
    }
    return totalBytes;
  }

  public ShufflePlan selectBuckets(IntPredicate filter) {
    double[] selectedBytes = new double[bucketBytes.length];
    Arrays.setAll(selectedBytes, bucket -> filter.test(bucket) ? bucketBytes[bucket] : 0);
    return new ShufflePlan(streams, selectedBytes, reducerCount, wrapRequest, locateSplits);
  }
}
