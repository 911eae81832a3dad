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
 * request. The time is extrapolated from the main pass or the last listing, and is absent unless an
 * {@link EstimateFilter} accepts it. Thread-safe.
 */
final class ProgressReporter implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** A running job never has less left. */
  private static final double MIN_REMAINING_SECONDS = 1;

  private final ClusterSession session;
  private final LongSupplier getElapsedNanos;
  private final Supplier<@Nullable StoredLevels> getLevels;
  private final DoubleSupplier estimateListingSeconds;
  private final PeriodicTask task;
  private volatile Step step = new Step(null, null, false);
  private final EstimateFilter filter = new EstimateFilter();

  /**
   * What the search is doing.
   *
   * @param pass null between passes
   * @param mainPass null unless the job is expected to end with it
   * @param isLastListing whether only the ranking follows
   */
  private record Step(
      @Nullable PassProgress pass, @Nullable PassProgress mainPass, boolean isLastListing) {}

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
    step = new Step(pass, mainPass, false);
  }

  /** Starts the listing of all levels that the job asks for. Only the ranking follows it. */
  void startLastListing() {
    step = new Step(step.pass, null, true);
  }

  void reportProgress() {
    Step current = step;
    StoredLevels levels = getLevels.get();
    if (levels == null) {
      return;
    }
    double position = current.pass == null ? 0 : current.pass.getPosition();
    double seconds =
        filter.filterEstimate(getElapsedNanos.getAsLong() / 1e9, estimateRemainingSeconds(current));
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
    if (current.isLastListing) {
      return estimateListingSeconds.getAsDouble();
    }
    return current.mainPass == null ? -1 : current.mainPass.forecastRemainingSeconds();
  }
}
