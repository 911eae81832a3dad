package dev.keymine.engine.search;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.Deadlines;
import dev.keymine.engine.search.state.ResultTooLargeException;
import dev.keymine.engine.search.state.SearchState;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lists the finished levels of a search, and gives up a listing that turns out to exceed the limits
 * of a result, or the timeout. For one thread, except {@link #forecastRemainingSeconds}.
 */
final class LevelLister {
  private final ClusterSession session;
  private final ProgressLog progressLog;
  private final int targetLevel;
  private final Consumer<StoredLevels> interimListener;

  /** That of the running listing. */
  private volatile @Nullable ListingForecast forecast;

  /** The most levels that the running or last listing has. */
  private volatile @Nullable StoredLevels listed;

  /** The estimated left-hand sides of the first listing that was too large, or 0. */
  private double oversizedItemCount;

  /** {@code interimListener} gets the low levels during a long listing. */
  LevelLister(
      ClusterSession session,
      ProgressLog progressLog,
      int targetLevel,
      Consumer<StoredLevels> interimListener) {
    this.session = session;
    this.progressLog = progressLog;
    this.targetLevel = targetLevel;
    this.interimListener = interimListener;
  }

  /**
   * Returns the items up to {@code level}, or null if single levels should follow {@code stored}.
   *
   * @param isSingleLevel whether no smaller listing can take its place
   * @throws ResultTooLargeException if no further level should be listed
   */
  @Nullable StoredLevels listLevels(
      SearchState state,
      StoredLevels stored,
      int level,
      boolean isSingleLevel,
      @Nullable TimeoutPolicy timeout) {
    // Only a timeout asks for as many levels as possible.
    if (hasOversizedResult() && timeout == null && !InterimEnumeration.precedesLowLevel(stored)) {
      throw new ResultTooLargeException();
    }
    TimeoutPolicy limit = isSingleLevel ? null : timeout;
    forecast = null;
    listed = stored;
    try {
      if (Deadlines.runUntilDeadline(
          () -> mustGiveWay(limit) ? 0 : Long.MAX_VALUE,
          () ->
              enumerateLevels(
                  state, stored, level, () -> limit != null && limit.isUnderReview()))) {
        return listed;
      }
    } catch (KeymineException e) {
      // Outside the deadline, since the forecast of the failed listing must not interrupt these.
      if (e.getCode() == ErrorCode.MEMORY_EXHAUSTED || e.getCode() == ErrorCode.DISK_FULL) {
        InterimEnumeration.enumerateAfterFailure(
            session, state, Objects.requireNonNull(listed), level, interimListener);
      }
      throw e;
    }
    ListingForecast last = forecast;
    if (last != null && last.isTooLarge() && !hasOversizedResult()) {
      oversizedItemCount = last.getItemCount();
    }
    if (isSingleLevel) {
      throw new ResultTooLargeException();
    }
    return null;
  }

  /** Returns whether no timeout would let the job list all its levels. */
  boolean hasOversizedResult() {
    return oversizedItemCount > 0;
  }

  /** Returns why {@link #listLevels} has returned null. */
  String describeRefusal() {
    return hasOversizedResult()
        ? String.format(
            Locale.ROOT,
            "all levels have about %.0e left-hand sides, which no result can hold",
            oversizedItemCount)
        : TimeoutPolicy.TOO_SLOW_REASON;
  }

  /** Returns -1 unless a listing is running and has an estimate. */
  private double estimateRemainingSeconds() {
    ListingForecast current = forecast;
    return current == null ? -1 : current.estimateRemainingSeconds();
  }

  /** The same, and also -1 if the listing is expected to be refused instead of finishing. */
  double forecastRemainingSeconds() {
    ListingForecast current = forecast;
    return current == null || current.seemsTooLarge() ? -1 : current.estimateRemainingSeconds();
  }

  private boolean mustGiveWay(@Nullable TimeoutPolicy timeout) {
    ListingForecast current = forecast;
    return (current != null && current.isTooLarge())
        || (timeout != null && timeout.isTooSlow(estimateRemainingSeconds()));
  }

  private void enumerateLevels(
      SearchState state, StoredLevels stored, int level, BooleanSupplier needsEstimate) {
    state.compactCoverForEnumeration();
    session.statistics.setCount("kept_sets", state.cover.countSets());
    listed =
        progressLog.recordEnumeration(
            level,
            output -> {
              if (level == targetLevel) {
                session.listener.discardResultBlocks();
                output.setBlockListener(session.listener::reportResultBlocks);
              }
              try (ListingForecast started =
                  new ListingForecast(session, state, output, needsEstimate)) {
                forecast = started;
                return InterimEnumeration.enumerateLevels(
                    session, state, stored, output, this::recordInterimLevels);
              } catch (RuntimeException | Error e) {
                session.listener.discardResultBlocks();
                throw e;
              }
            });
    forecast = null;
  }

  private void recordInterimLevels(StoredLevels levels) {
    listed = levels;
    interimListener.accept(levels);
  }
}
