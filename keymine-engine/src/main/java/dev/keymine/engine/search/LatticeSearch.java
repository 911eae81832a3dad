package dev.keymine.engine.search;

import dev.keymine.api.PartialReason;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.Deadlines;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.rule.driver.RuleDiscovery;
import dev.keymine.engine.search.cost.CostModel;
import dev.keymine.engine.search.fingerprint.driver.BasisSearch;
import dev.keymine.engine.search.fingerprint.driver.FingerprintValidator;
import dev.keymine.engine.search.level.driver.LevelBoundedSearch;
import dev.keymine.engine.search.level.driver.RoutePacer;
import dev.keymine.engine.search.near.NearRuleSearch;
import dev.keymine.engine.search.ranking.LhsRanker;
import dev.keymine.engine.search.region.driver.RegionSearch;
import dev.keymine.engine.search.state.FinishedRegions;
import dev.keymine.engine.search.state.ResultTooLargeException;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The search of one job, which can be stopped at any moment and then yields what it has verified.
 *
 * <p>{@link SearchPlanner} chooses its passes. Only if the main pass does not fit the time or the
 * memory are the levels finished one at a time.
 */
final class LatticeSearch implements AutoCloseable {
  private final ClusterSession session;
  private final Shuffler shuffler;
  private final ProgressLog progressLog;
  private final SearchHistory history;
  private final BackgroundRules rules;
  private final LevelLister lister;
  private final ProgressReporter reporter;
  private final int[] selectedColumns;
  private final long memoryBytes;
  private final LongSupplier nanoClock;
  private final long startNanos;
  private final long timeoutNanos;

  /** The deepest level that the job asks for. */
  private final int targetLevel;

  private @Nullable SearchSpace levelZeroSpace;
  private @Nullable Supplier<Checkpoint> levelOneCheckpoint;

  /** What is known before the columns are reduced. */
  private @Nullable SearchState seedState;

  private @Nullable SearchState state;
  private volatile @Nullable StoredLevels results;
  private @Nullable RowSample lastSample;

  /** The full sample, if the job needs a ranking, which must not depend on {@link #memoryBytes}. */
  private @Nullable RowSample rankingSample;

  private List<LhsStatistics> lhsStatistics = List.of();

  /** Whether {@link #levelOneCheckpoint} is an earlier driver's, with the sets of any pass. */
  private boolean resumed;

  /** Its rules are not kept up to date, since {@link #rules} has them. */
  private volatile FinishedSteps steps = FinishedSteps.NONE;

  private boolean ranked;
  private boolean hasDroppedSets;

  /** Why the levels are finished one at a time, if they are. */
  private @Nullable String singleLevelReason;

  private int deepestLevelBound;
  private int reportedLevel;

  /** The main pass may be interrupted by bounded passes. */
  private @Nullable PassProgress mainProgress;

  private @Nullable StallGuard stallGuard;

  private SearchPlanner.Work work = SearchPlanner.Work.NONE;

  /** An estimate for the current pass, or -1. */
  private volatile double remainingPassSeconds = -1;

  LatticeSearch(ClusterSession session, JobSpecification specification) {
    this.session = session;
    shuffler = new Shuffler(session, this::saveProgress);
    selectedColumns = session.options.selectColumns(session.snapshot.schema());
    memoryBytes = specification.driverMemoryBytes();
    nanoClock = session.config.nanoClock();
    startNanos = nanoClock.getAsLong();
    timeoutNanos = Duration.ofMillis(specification.remainingMillis()).toNanos();
    targetLevel = SearchState.computeTargetLevel(session);
    history = new SearchHistory(session, specification, selectedColumns, targetLevel);
    progressLog = new ProgressLog(session, memoryBytes);
    rules = new BackgroundRules(session, selectedColumns, memoryBytes / 4);
    lister = new LevelLister(session, progressLog, targetLevel, this::adoptInterimLevels);
    reporter =
        new ProgressReporter(
            session, this::getElapsedNanos, () -> results, lister::forecastRemainingSeconds);
  }

  /** Searches up to the target level, or throws {@link ResultTooLargeException}. */
  void run() {
    session.phases.startPhase("encode");
    shuffler.enableGathering(selectedColumns);
    session.attempts.awaitSplits();
    if (session.rowCount > 1) {
      session.table.runOnOneEncoding(() -> {
        try {
          runOnEncoding();
        } finally {
          rules.stopAttempt();
        }
        return this;
      });
    }
    session.phases.startPhase("");
  }

  /** Returns whether no timeout would have let the search finish. */
  boolean hasOversizedResult() {
    return lister.hasOversizedResult();
  }

  boolean isLimitedByMaxLhs() {
    return targetLevel != PairRegion.UNLIMITED;
  }

  /** Returns whether the result has all items and all counts. Level 0 alone has no counts. */
  boolean isFinished() {
    return hasReachedTarget() && (ranked || state == null || !session.listener.needsRanking());
  }

  private boolean hasReachedTarget() {
    return getCheckedLevel() == targetLevel;
  }

  /** Returns the verified items. It reads only the stored levels, so pivots may be running. */
  ProfileResult getResult() {
    Encoding encoding = session.table.findEncoding();
    SearchSpace space = state != null ? state.space : levelZeroSpace;
    int[] constants = space == null ? new int[0] : space.constantColumns();
    List<ItemBlock> blocks = results == null ? List.of() : results.blocks();
    if (session.rowCount <= 1 && encoding != null) {
      ColumnSet empty = ColumnSet.empty(1);
      constants = selectedColumns;
      blocks = List.of(Item.toBlock(1, List.of(new Item(empty, empty.with(ItemBlock.KEY_BIT)))));
    }
    if (lhsStatistics.isEmpty()
        && state != null
        && rankingSample != null
        && session.listener.needsRanking()) {
      // The summary of an interim or timed-out result needs estimates.
      lhsStatistics =
          LhsRanker.rankLeftHandSides(session, state, rankingSample, null, List.of(), List::of);
    }
    ProfileResult result =
        new ProfileResult(
            RuleDiscovery.describeColumns(session),
            session.rowCount,
            selectedColumns,
            session.options.keysOnly(),
            session.options.nullsDistinct(),
            constants,
            space == null ? List.of(new int[0]) : space.classes(),
            blocks,
            Math.min(getCheckedLevel(), selectedColumns.length),
            lhsStatistics);
    return rules.addRules(result, results == null ? List.of() : results.lowBlocks());
  }

  @Override
  public void close() {
    reporter.close();
    progressLog.close();
    if (rankingSample != null) {
      rankingSample.releaseStorage();
    }
  }

  private int getCheckedLevel() {
    if (session.rowCount <= 1 && session.table.findEncoding() != null) {
      return targetLevel;
    }
    return Math.min(
        targetLevel, results != null ? results.level() : levelZeroSpace != null ? 0 : -1);
  }

  private void runOnEncoding() {
    session.phases.startPhase("seed");
    RowSample sample = RowSample.collectSample(session, selectedColumns, memoryBytes / 4);
    lastSample = sample;
    RowSample fullSample =
        session.listener.needsRanking() ? sample.collectFullSample(memoryBytes / 4) : sample;
    if (rankingSample != null) {
      rankingSample.releaseStorage();
    }
    rankingSample = fullSample;
    history.loadBaseline(sample);
    if (state == null && seedState == null) {
      progressLog.restoreCheckpoint(this::restoreCheckpointIfItFits);
    }
    if (targetLevel > 0 && session.listener.needsRanking()) {
      rules.startAttempt(shuffler);
    }
    if (state == null) {
      if (seedState == null) {
        seedState =
            new SampleSeeder(session, sample, fullSample)
                .createState(selectedColumns, memoryBytes, history);
      }
      ColumnMerger merger =
          new ColumnMerger(session, createRegionSearch(seedState, sample), seedState, memoryBytes);
      levelZeroSpace = merger.findConstants();
      if (targetLevel == 0) {
        return;
      }
      SearchState reduced = merger.mergeEquivalentColumns();
      history.attachState(reduced, /* reduced= */ true);
      adoptReducedState(reduced, Checkpoint.captureState(reduced, session.compute));
    }
    saveProgress();
    reportInterimResult();
    rules.startCounts(Objects.requireNonNull(state), sample);
    session.phases.startPhase("search");
    try {
      searchLevels(sample);
    } catch (ResultTooLargeException e) {
      rankItems(sample);
      CoverVerifier.verifyCover(session, Objects.requireNonNull(state), rules.findCountedRules());
      throw e;
    }
    rankItems(sample);
    CoverVerifier.verifyCover(session, Objects.requireNonNull(state), rules.findCountedRules());
    ranked = true;
    if (!hasDroppedSets) {
      history.saveBaseline(Objects.requireNonNull(state));
    }
  }

  private void searchLevels(RowSample sample) {
    try {
      if (searchPasses(sample)) {
        return;
      }
    } catch (ResultTooLargeException e) {
      if (hasDroppedSets
          || lister.hasOversizedResult()
          || (!resumed && deepestLevelBound > 0 && deepestLevelBound <= getCheckedLevel() + 1)) {
        throw e;
      }
      singleLevelReason = "all levels do not fit the memory";
      steps = steps.withSingleChecks(false);
    }
    // The agree sets and the items of deeper levels give way to the next whole level.
    restoreCheckpoint(
        Objects.requireNonNull(levelOneCheckpoint).get().reduceToLevelOne(session.compute));
    saveProgress();
    hasDroppedSets = true;
    var _ = searchPasses(sample);
  }

  /** Returns false if single levels should follow on a cover without the main pass's sets. */
  private boolean searchPasses(RowSample sample) {
    SearchState searchState = Objects.requireNonNull(state);
    RegionSearch regions = createRegionSearch(searchState, sample);
    TimeoutPolicy timeout =
        timeoutNanos == 0 ? null : new TimeoutPolicy(nanoClock, Math.max(0, getRemainingNanos()));
    CostModel costs = new CostModel(session, searchState, sample, targetLevel);
    stallGuard = null;
    if (searchState.finished.equals(FinishedRegions.LEVEL_ONE) && targetLevel > 1) {
      session.statistics.startStep("Single checks", "a few checks may imply the whole result");
      BasisSearch basis =
          new BasisSearch(
              session,
              session.table,
              session.stages,
              searchState,
              regions.getFingerprintValidator(),
              costs,
              () -> timeout != null && timeout.isUnderReview());
      stallGuard = new StallGuard(nanoClock, costs, basis);
      if (!steps.hasTriedSingleChecks() && basis.searchLattice()) {
        searchState.finished = searchState.finished.addLevel(targetLevel);
      }
      recordSteps(steps.withSingleChecks(true));
    }
    if (searchState.finished.level() < targetLevel) {
      shuffler.planWorkers(costs::estimateWorkerSeconds);
    }
    SearchPlanner planner =
        SearchPlanner.create(session, session.workers, searchState, targetLevel);
    try (BackgroundPass background =
        new BackgroundPass(
            session, searchState, sample, shuffler, memoryBytes, this::adoptInterimLevels)) {
      // The first pivots of a new driver need not wait for the levels that it has restored,
      // unless a bounded pass needs the background.
      int restoredLevel = searchState.finished.level();
      boolean listsInBackground =
          getCheckedLevel() < restoredLevel
              && restoredLevel < targetLevel
              && background.isUsable()
              && planner.planPass(restoredLevel, work, true).backgroundLevel() == 0;
      if (listsInBackground) {
        background.startListing(restoredLevel);
      }
      while (!hasReachedTarget()) {
        if (getCheckedLevel() > 1) {
          // The interim result of a bounded pass has the rules.
          rules.awaitRules();
        }
        reportInterimResult();
        int checkedLevel = listsInBackground ? restoredLevel : getCheckedLevel();
        listsInBackground = false;
        int nextLevel = checkedLevel + 1;
        int singleLevel = planner.getLevelBound(nextLevel);
        int finishedLevel = searchState.finished.level();
        if (finishedLevel >= nextLevel) {
          background.stopPass();
          int level =
              singleLevelReason == null ? finishedLevel : Math.min(singleLevel, finishedLevel);
          listLevels(level, level <= singleLevel, timeout);
          continue;
        }
        SearchPlanner.Pass pass =
            singleLevelReason == null
                ? planner.planPass(checkedLevel, work, background.isUsable())
                : planner.planBoundedPass(nextLevel, singleLevelReason);
        try {
          if (timeout == null || pass.level() == singleLevel) {
            searchPass(pass, regions, background);
          } else {
            runWithinTimeout(pass, regions, background, timeout, costs);
          }
        } catch (ResultTooLargeException e) {
          // Single levels start from level 1, and may not reach the finished ones again.
          background.awaitListing();
          throw e;
        }
        if (searchState.finished.level() >= pass.level() || background.hasFailed()) {
          background.stopPass();
        }
        // Each single level would read all those sets, and gain only the finished pivots.
        if (singleLevelReason != null
            && pass.level() > singleLevel
            && mainProgress != null
            && mainProgress.isInFirstHalf()) {
          return false;
        }
      }
    }
    return true;
  }

  /** Runs a pass, but leaves the last of the time to single levels if it would end too late. */
  private void runWithinTimeout(
      SearchPlanner.Pass pass,
      RegionSearch regions,
      BackgroundPass background,
      TimeoutPolicy timeout,
      CostModel costs) {
    remainingPassSeconds =
        pass.level() == targetLevel && mainProgress != null
            ? mainProgress.estimateRemainingSeconds()
            : -1;
    // A bounded pass by list has no pivots, and so never has an estimate.
    int pivotCount = pass.level() == PairRegion.UNLIMITED ? costs.countPivots() : 0;
    LongSupplier deadline = timeout.createDeadline(() -> remainingPassSeconds, pivotCount);
    if (!Deadlines.runUntilDeadline(deadline, () -> searchPass(pass, regions, background))) {
      if (timeout.fitsRemainingTime(remainingPassSeconds)) {
        searchPass(pass, regions, background);
      } else {
        background.stopPass();
        // An unfinished background pass is repeated alone, which costs less than its single levels.
        singleLevelReason =
            getCheckedLevel() >= pass.backgroundLevel() ? TimeoutPolicy.TOO_SLOW_REASON : null;
      }
    }
  }

  private RegionSearch createRegionSearch(SearchState searchState, RowSample sample) {
    return new RegionSearch(session, searchState, sample, shuffler);
  }

  private long getRemainingNanos() {
    return timeoutNanos - getElapsedNanos();
  }

  private long getElapsedNanos() {
    return nanoClock.getAsLong() - startNanos;
  }

  private void adoptInterimLevels(StoredLevels levels) {
    results = levels.verifyLevels(Objects.requireNonNull(results));
    rules.awaitEnd();
    reportInterimResult();
  }

  private synchronized void reportInterimResult() {
    if (getCheckedLevel() <= reportedLevel) {
      return;
    }
    reportedLevel = getCheckedLevel();
    rules.reportInterimResult(
        new JobOutcome(
            PartialReason.INTERRUPTED, List.of(), getResult(), session.statistics.getStatistics()));
    session.log.logDetail(() -> "reported level=" + reportedLevel);
  }

  private void searchPass(
      SearchPlanner.Pass pass, RegionSearch regions, BackgroundPass background) {
    SearchState searchState = Objects.requireNonNull(state);
    int level = pass.level();
    session.statistics.addCount("bands", 1);
    // A search up to a level mostly checks a list, which uses no vector loop.
    if (!isLimitedByMaxLhs()) {
      session
          .context
          .kernels()
          .startLoadingEarly(
              session.rowCount,
              searchState.space.getRepeatingColumns().size(),
              session.compute.getThreadCount());
    }
    deepestLevelBound = Math.max(deepestLevelBound, level);
    session.statistics.startStep(
        level == PairRegion.UNLIMITED ? "Regions of all levels" : "Candidates up to level " + level,
        pass.reason());
    // Before a large table's bounded pass too, whose costliest candidates extend those rules.
    boolean needsNearRules =
        targetLevel == PairRegion.UNLIMITED
            && level > getCheckedLevel() + 1
            && !steps.hasDecidedNearRules();
    if (needsNearRules && pass.backgroundLevel() == 0) {
      NearRuleSearch.decideRules(session, searchState, Objects.requireNonNull(lastSample), regions);
      recordNearRules();
    }
    PassProgress progress =
        level == targetLevel && mainProgress != null
            ? mainProgress
            : new PassProgress(
                nanoClock,
                session.rowCount,
                session.workers.getMaxThreadCount() * session.workers.listReducerIds().size(),
                this::reportProgress);
    mainProgress = level == targetLevel ? progress : mainProgress;
    reporter.startPass(progress, singleLevelReason == null ? mainProgress : null);
    progress.startPass(
        searchState, pass, () -> pass.backgroundLevel() > 0 && background.hasFailed());
    if (pass.backgroundLevel() > 0) {
      background.startPass(pass.backgroundLevel(), needsNearRules ? this::recordNearRules : null);
    }
    BooleanSupplier searchPivots =
        () -> regions.searchPivots(() -> searchState.getOpenRegion(level), progress);
    if (searchCandidates(level)
        || ((stallGuard == null || level != targetLevel)
            ? searchPivots.getAsBoolean()
            : stallGuard.runPass(progress, searchPivots))) {
      searchState.updateFinished(finished -> finished.addLevel(level));
    }
    work =
        level == targetLevel
            ? work.addMain(progress.getWork())
            : work.addBoundedPass(progress.getWork());
    session.log.logDetail(
        () -> "pass %s %s job_ms=%d".formatted(pass, work, getElapsedNanos() / 1_000_000));
  }

  /** Returns whether a list of candidates has finished the levels up to {@code level}. */
  private boolean searchCandidates(int level) {
    SearchState searchState = Objects.requireNonNull(state);
    return level != PairRegion.UNLIMITED
        && new LevelBoundedSearch(
                session,
                searchState,
                new RoutePacer(searchState, /* isPaced= */ false, level, session.rowCount),
                Objects.requireNonNull(lastSample),
                shuffler,
                level)
            .searchLevels();
  }

  private void reportProgress(PassProgress progress) {
    saveProgress();
    remainingPassSeconds = progress.estimateRemainingSeconds();
    reporter.reportProgress();
  }

  private void listLevels(int level, boolean isSingleLevel, @Nullable TimeoutPolicy timeout) {
    session.statistics.startStep(
        level == PairRegion.UNLIMITED ? "List all items" : "List the items up to level " + level,
        Objects.requireNonNullElse(singleLevelReason, "every unrefuted candidate holds"));
    if (level == targetLevel) {
      reporter.startLastListing();
    } else {
      reporter.startPass(null, singleLevelReason == null ? mainProgress : null);
    }
    StoredLevels listed =
        lister.listLevels(
            Objects.requireNonNull(state),
            Objects.requireNonNull(results),
            level,
            isSingleLevel,
            timeout);
    if (listed == null) {
      singleLevelReason = lister.describeRefusal();
    } else {
      results = listed.verifyLevels(Objects.requireNonNull(results));
      saveProgress();
      reporter.reportProgress();
    }
  }

  private void rankItems(RowSample sample) {
    if (!session.listener.needsRanking()) {
      return;
    }
    session.phases.startPhase("rank");
    List<ItemBlock> blocks = Objects.requireNonNull(results).lowBlocks();
    SearchState searchState = Objects.requireNonNull(state);
    FingerprintValidator narrow = createRegionSearch(searchState, sample).getFingerprintValidator();
    lhsStatistics =
        LhsRanker.rankLeftHandSides(
            session,
            searchState,
            Objects.requireNonNull(rankingSample),
            narrow,
            blocks,
            rules::awaitRuleList);
  }

  private void recordNearRules() {
    recordSteps(steps.withNearRules());
  }

  private void recordSteps(FinishedSteps finishedSteps) {
    steps = finishedSteps;
    saveProgress();
  }

  private void saveProgress() {
    SearchState searchState = state == null ? seedState : state;
    if (searchState != null) {
      progressLog.recordState(searchState, steps.withRules(rules.getRules()));
    }
  }

  /** A checkpoint may exceed {@code memoryBytes}: it can precede the check of its last sets. */
  private boolean restoreCheckpointIfItFits(Checkpoint checkpoint) {
    try {
      restoreCheckpoint(checkpoint);
      steps = checkpoint.steps();
      rules.restoreRules(steps.rules());
      resumed = checkpoint.facts().hasReducedColumns();
      session.statistics.addCount("checkpoints_restored", 1);
      return true;
    } catch (ResultTooLargeException e) {
      session.log.logDetail(() -> "the checkpoint exceeds memory_bytes=" + memoryBytes);
      return false;
    }
  }

  private void restoreCheckpoint(Checkpoint checkpoint) {
    SearchState restored = checkpoint.restoreState(session, memoryBytes);
    history.attachState(restored, checkpoint.facts().hasReducedColumns());
    if (!checkpoint.facts().hasReducedColumns()) {
      seedState = restored;
      return;
    }
    adoptReducedState(restored, () -> checkpoint);
  }

  /** Merged columns imply items of level 1, so a result has them only with that whole level. */
  private void adoptReducedState(SearchState reduced, Supplier<Checkpoint> checkpoint) {
    if (results == null) {
      results = StoredLevels.listLevelOne(session, reduced);
    }
    state = reduced;
    levelOneCheckpoint = checkpoint;
  }
}
