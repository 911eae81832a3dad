package dev.keymine.engine.search;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.BackgroundTask;
import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.rule.discovery.FoundRules;
import dev.keymine.engine.rule.discovery.GroupSample;
import dev.keymine.engine.rule.discovery.GroupSampler;
import dev.keymine.engine.rule.driver.RuleDiscovery;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RealRules;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Finds the real rules beside the search, and adds them to its interim results. The rules depend on
 * the snapshot alone; what the search has verified only spares counts.
 *
 * <p>One thread starts, awaits and stops an attempt. Without the memory for both, it waits for each
 * step that it starts.
 */
final class BackgroundRules {
  private final ClusterSession session;
  private final int[] columnIndexes;
  private final long sampleMemoryBytes;
  private volatile @Nullable Attempt attempt;

  /** A checkpoint reads it without waiting for the report of an interim result. */
  private volatile @Nullable FoundRules rules;

  @GuardedBy("this")
  private @Nullable JobOutcome interimOutcome;

  /** The work on one encoding. */
  private final class Attempt {
    final boolean overlapsSearch;
    final Semaphore endPermit = new Semaphore(0);
    final CompletableFuture<RuleDiscovery.Seed> seed = new CompletableFuture<>();
    final BackgroundTask<Optional<FoundRules>> task;

    Attempt(boolean overlapsSearch) {
      this.overlapsSearch = overlapsSearch;
      GroupSample sample = overlapsSearch ? null : collectSample();
      task = new BackgroundTask<>(() -> runAttempt(sample));
    }

    private Optional<FoundRules> runAttempt(@Nullable GroupSample sample) {
      try {
        return session.statistics.measureTime(
            "rule_microseconds",
            () -> RuleDiscovery.runUnlessMemoryExhausted(session, () -> findRules(sample)));
      } finally {
        endPermit.release();
      }
    }

    private FoundRules findRules(@Nullable GroupSample earlySample) {
      GroupSample sample = earlySample == null ? collectSample() : earlySample;
      if (!overlapsSearch) {
        Futures.await(seed);
      }
      FoundRules found =
          RuleDiscovery.findRules(session, sample, sampleMemoryBytes, () -> Futures.await(seed));
      publishRules(found);
      return found;
    }
  }

  BackgroundRules(ClusterSession session, int[] columnIndexes, long sampleMemoryBytes) {
    this.session = session;
    this.columnIndexes = columnIndexes;
    this.sampleMemoryBytes = sampleMemoryBytes;
  }

  /** Adopts the rules of a checkpoint, if it has them. No attempt may be running. */
  void restoreRules(@Nullable FoundRules saved) {
    rules = saved == null ? rules : saved;
  }

  /** Starts to sample the current encoding and to judge the sample, unless the rules are known. */
  void startAttempt(Shuffler shuffler) {
    if (getRules() == null) {
      boolean overlapsSearch =
          shuffler.countConcurrentShuffles() > 1
              && GroupSampler.computeMemoryBytes(session.rowCount, columnIndexes.length)
                  <= sampleMemoryBytes;
      attempt =
          RuleDiscovery.runUnlessMemoryExhausted(session, () -> new Attempt(overlapsSearch))
              .orElse(null);
    }
  }

  /** Lets the attempt count the rules that {@code state}, which no slot uses, has not verified. */
  void startCounts(SearchState state, RowSample sample) {
    if (attempt != null) {
      attempt.seed.complete(new RuleDiscovery.Seed(state.copyVerifiedRules(), sample));
      if (!attempt.overlapsSearch) {
        awaitRules();
      }
    }
  }

  /**
   * Returns once the attempt has ended, and throws its failure unless that is a lack of memory. It
   * needs {@link #startCounts}.
   */
  void awaitRules() {
    if (attempt != null) {
      var _ = attempt.task.awaitResult();
    }
  }

  /** As {@link #awaitRules}, and returns the rules, or none if they lacked memory. */
  List<RealRule> awaitRuleList() {
    awaitRules();
    FoundRules found = rules;
    return found == null ? List.of() : found.rules().rules();
  }

  /** As {@link #awaitRules}, for any thread, which does not learn of a failure. */
  void awaitEnd() {
    Attempt current = attempt;
    if (current != null) {
      Futures.runWithPermits(current.endPermit, 1, () -> {});
    }
  }

  /** Interrupts the attempt, and waits until it has stopped. */
  void stopAttempt() {
    if (attempt != null) {
      attempt.task.close();
      attempt = null;
    }
  }

  /** Returns null until an attempt has succeeded. */
  @Nullable FoundRules getRules() {
    return rules;
  }

  /** Returns {@code result} with the rules, if they are known. It has {@code lowBlocks}. */
  ProfileResult addRules(ProfileResult result, List<ItemBlock> lowBlocks) {
    FoundRules found = rules;
    return found == null ? result : result.withRules(found.addVerifiedKeys(result, lowBlocks));
  }

  @Nullable RealRules findCountedRules() {
    FoundRules found = rules;
    return found == null ? null : found.rules();
  }

  /** Reports {@code outcome} with the rules, and again once they are found if they are not yet. */
  synchronized void reportInterimResult(JobOutcome outcome) {
    FoundRules found = rules;
    interimOutcome = found == null ? outcome : null;
    session.listener.reportInterimResult(
        found == null || outcome.result().rules() != null
            ? outcome
            : new JobOutcome(
                outcome.partialReason(),
                outcome.unreachableShards(),
                outcome.result().withRules(found.rules()),
                session.statistics.getStatistics()));
  }

  private GroupSample collectSample() {
    return GroupSampler.collectSample(session, columnIndexes, sampleMemoryBytes);
  }

  private synchronized void publishRules(FoundRules found) {
    rules = found;
    if (interimOutcome != null) {
      reportInterimResult(interimOutcome);
    }
  }
}
