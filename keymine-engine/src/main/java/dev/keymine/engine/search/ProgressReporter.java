package dev.keymine.engine.search;

import dev.keymine.engine.cluster.PeriodicTask;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.JobStatisticsCollector.SearchProgress;
import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts a search's pivots, levels and remaining time into the job's status, every second and on
 * request. The time is estimated from the first pivot of the main pass on. Thread-safe.
 */
final class ProgressReporter implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** A running job never has less left. */
  private static final double MIN_REMAINING_SECONDS = 1;

  /** An overdue listing is expected to go on for this share of its time so far. */
  private static final double OVERDUE_SHARE = 0.3;

  private final ClusterSession session;
  private final LongSupplier getElapsedNanos;
  private final Supplier<@Nullable StoredLevels> getLevels;
  private final DoubleSupplier estimateListingSeconds;
  private final PeriodicTask task;
  private volatile Step step = new Step(null, null, -1);

  /**
   * What the search is doing.
   *
   * @param pass null between passes
   * @param mainPass null unless the job is expected to end with it
   * @param listingStartNanos when the last listing started, or -1
   */
  private record Step(
      @Nullable PassProgress pass, @Nullable PassProgress mainPass, long listingStartNanos) {}

  /** {@code estimateListingSeconds} returns -1 unless the running listing has an estimate. */
  ProgressReporter(
      ClusterSession session,
      LongSupplier getElapsedNanos,
      Supplier<@Nullable StoredLevels> getLevels,
      DoubleSupplier estimateListingSeconds) {
    this.session = session;
    this.getElapsedNanos = getElapsedNanos;
    this.getLevels = getLevels;
    this.estimateListingSeconds = estimateListingSeconds;
    task = new PeriodicTask(INTERVAL, this::reportProgress);
  }

  /** See {@link Step} for the parameters. */
  void startPass(@Nullable PassProgress pass, @Nullable PassProgress mainPass) {
    step = new Step(pass, mainPass, -1);
  }

  /** Starts the listing of all levels that the job asks for. Only the ranking follows it. */
  void startLastListing() {
    step = new Step(step.pass, step.mainPass, getElapsedNanos.getAsLong());
  }

  void reportProgress() {
    Step current = step;
    StoredLevels levels = getLevels.get();
    if (levels == null) {
      return;
    }
    double position = current.pass == null ? 0 : current.pass.getPosition();
    double seconds = estimateRemainingSeconds(current);
    SearchProgress report =
        new SearchProgress(
            (int) position,
            current.pass == null ? 0 : current.pass.getPivotCount(),
            Math.min(
                levels.level(), session.options.selectColumns(session.snapshot.schema()).length),
            levels.counts(),
            seconds < 0 ? -1 : Math.max(MIN_REMAINING_SECONDS, seconds));
    session.statistics.setSearchProgress(report);
    session.log.logDetail(() ->
        "%s position=%.2f job_ms=%d"
            .formatted(report, position, getElapsedNanos.getAsLong() / 1_000_000));
  }

  @Override
  public void close() {
    task.close();
  }

  private double estimateRemainingSeconds(Step current) {
    double passSeconds =
        current.mainPass == null ? -1 : current.mainPass.forecastRemainingSeconds();
    if (current.listingStartNanos < 0) {
      return passSeconds;
    }
    double measuredSeconds = estimateListingSeconds.getAsDouble();
    if (measuredSeconds >= 0 || passSeconds < 0) {
      return measuredSeconds;
    }
    double elapsedSeconds = (getElapsedNanos.getAsLong() - current.listingStartNanos) / 1e9;
    return Math.max(passSeconds - elapsedSeconds, OVERDUE_SHARE * elapsedSeconds);
  }
}
