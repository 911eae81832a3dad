package dev.keymine.engine.search;

import dev.keymine.common.BackgroundTask;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.result.EnumerationOutput;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.Region;
import dev.keymine.lattice.enumeration.ItemCountEstimator;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Estimates the size of a result beside its long enumeration, and from that the remaining time, and
 * whether the result can be stored at all. Thread-safe.
 */
final class ListingForecast implements AutoCloseable {
  /** Most enumerations end sooner, and so pay nothing. */
  private static final Duration MIN_DELAY = Duration.ofSeconds(1);

  /** About twenty times the CPU time of the estimates. */
  private static final Duration DELAY_PER_SET = Duration.ofNanos(100_000);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A result that fits is taken for too large with at most the inverse of this probability. */
  private static final double REQUIRED_EVIDENCE = 1e9;

  /** Two estimates far below the limit end the test. */
  private static final double MIN_EVIDENCE = 0.3;

  private static final int MAX_ESTIMATE_COUNT = 64;

  /** At least this share of the listed items is expected to follow, whatever the estimate. */
  private static final double MIN_OPEN_SHARE = 0.1;

  private final ClusterSession session;
  private final SearchState state;
  private final EnumerationOutput output;
  private final LongSupplier nanoClock;
  private final long startNanos;
  private final long initialItemCount;
  private final BackgroundTask<Boolean> task;
  private volatile double itemCount = -1;
  private volatile boolean isTooLarge;

  /** Once {@code isUrgent}, the estimate does not wait for the delay that a large cover has. */
  ListingForecast(
      ClusterSession session,
      SearchState state,
      EnumerationOutput output,
      BooleanSupplier isUrgent) {
    this.session = session;
    this.state = state;
    this.output = output;
    nanoClock = session.config.nanoClock();
    startNanos = nanoClock.getAsLong();
    initialItemCount = output.countItems();
    task =
        new BackgroundTask<>(() -> {
          long dueNanos = System.nanoTime() + DELAY_PER_SET.toNanos() * state.cover.countSets();
          Futures.sleep(MIN_DELAY);
          while (System.nanoTime() - dueNanos < 0 && !isUrgent.getAsBoolean()) {
            Futures.sleep(POLL_INTERVAL);
          }
          // In the job's pool, each scan would wait for the tasks of the enumeration.
          try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            isTooLarge = Futures.await(executor.submit(this::exceedsLimit));
          } catch (KeymineException e) {
            session.log.logDetail(() -> "the forecast ends with " + e);
          }
          return true;
        });
  }

  boolean isTooLarge() {
    return isTooLarge;
  }

  /** Like {@link #isTooLarge}, but by the estimates so far, and without their proof. */
  boolean seemsTooLarge() {
    return itemCount > computeMaxItemCount();
  }

  /** Returns the estimated number of left-hand sides, or -1. */
  double getItemCount() {
    return itemCount;
  }

  /** Returns -1 if there is no estimate. */
  double estimateRemainingSeconds() {
    long listedCount = output.countItems();
    if (itemCount < 0 || listedCount == initialItemCount) {
      return -1;
    }
    double openCount = Math.max(itemCount - listedCount, MIN_OPEN_SHARE * listedCount);
    return (nanoClock.getAsLong() - startNanos)
        / 1e9
        * openCount
        / (listedCount - initialItemCount);
  }

  @Override
  public void close() {
    task.close();
  }

  private double computeMaxItemCount() {
    return output.computeMaxItemCount(state.universe.words().length);
  }

  /**
   * The estimates are unbiased and independent. If the result fits, each factor of the evidence has
   * a mean of at most 1, so by Ville's inequality their product rarely ever becomes large.
   */
  private boolean exceedsLimit() {
    ItemCountEstimator estimator =
        new ItemCountEstimator(
            state.cover,
            new Region(
                state.space.getEmptySet(),
                state.universe.without(ItemBlock.KEY_BIT),
                output.getMaxLevel()));
    double maxItemCount = computeMaxItemCount();
    SplittableRandom random = new SplittableRandom();
    double evidence = 1;
    double sum = 0;
    for (int count = 1;
        count <= MAX_ESTIMATE_COUNT && evidence >= MIN_EVIDENCE && evidence < REQUIRED_EVIDENCE;
        count++) {
      double estimate = estimator.estimateCount(random);
      sum += estimate;
      itemCount = sum / count;
      evidence *= (1 + estimate / maxItemCount) / 2;
      session.log.logDetail(
          () -> "estimated items=%.3g limit=%.3g".formatted(estimate, maxItemCount));
    }
    return evidence >= REQUIRED_EVIDENCE;
  }
}
