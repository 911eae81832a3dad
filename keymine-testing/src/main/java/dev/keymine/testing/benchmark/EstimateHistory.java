package dev.keymine.testing.benchmark;

import dev.keymine.client.json.JsonObject;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The {@code remaining_seconds} that the polls of one job's status have shown. */
final class EstimateHistory {
  private static final double START_SHARE = 0.2;

  /** The last seconds are left out, since a status can be a second or two old. */
  private static final double END_SHARE = 0.95;

  private static final double TOLERATED_FACTOR = 1.5;

  /** NaN for a status without an estimate. */
  private final NavigableMap<Double, Double> estimatesBySeconds = new TreeMap<>();

  void addStatus(double seconds, JsonObject job) {
    boolean hasEstimate =
        job.hasValue("progress") && job.getObject("progress").hasValue("remaining_seconds");
    estimatesBySeconds.put(
        seconds,
        hasEstimate ? job.getObject("progress").getDouble("remaining_seconds") : Double.NaN);
  }

  /** Compares the estimates with the time that was left of a job of {@code totalSeconds}. */
  String describeErrors(double totalSeconds) {
    List<Double> ratios =
        estimatesBySeconds
            .subMap(START_SHARE * totalSeconds, END_SHARE * totalSeconds)
            .entrySet()
            .stream()
            .map(poll -> poll.getValue() / (totalSeconds - poll.getKey()))
            .toList();
    long accurateCount =
        ratios.stream().filter(ratio -> Math.max(ratio, 1 / ratio) <= TOLERATED_FACTOR).count();
    DoubleSummaryStatistics range =
        ratios.stream()
            .mapToDouble(Double::doubleValue)
            .filter(Double::isFinite)
            .summaryStatistics();
    return String.format(
        Locale.ROOT,
        "estimates from %.0f%% to %.0f%% of the job: %d of %d within a factor of %s, %d missing, ratios %.2f to %.2f",
        100 * START_SHARE,
        100 * END_SHARE,
        accurateCount,
        ratios.size(),
        TOLERATED_FACTOR,
        ratios.size() - range.getCount(),
        range.getMin(),
        range.getMax());
  }
}
