package dev.keymine.engine.search.witness.driver;

import dev.keymine.engine.driver.EncodedTable;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.driver.StageRunner;
import dev.keymine.engine.search.cost.CostModel;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.search.witness.protocol.FindWitnesses;
import dev.keymine.lattice.CandidateSampler;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds maximal agree sets to the cover before any region is enumerated (dualize and advance).
 *
 * <p>On a table of flags, NULLs or few values, arbitrary witnesses leave exponentially many false
 * candidates, all of which a few close pairs of rows refute. So single random candidates go to the
 * workers, which extend each LHS for as long as their own rows violate it. That takes passes over
 * the rows for each witness, and so continues only while it finds close pairs, and within its
 * budget. It verifies nothing. journal/maximal-witnesses.md has the measurements.
 */
public final class MaximalWitnessSearch {
  /** A lattice of fewer columns is small enough to enumerate whole. */
  private static final int MIN_COLUMN_COUNT = 17;

  /** On this many rows, the shuffles that are saved pay for a smaller lattice too. */
  private static final int MIN_LARGE_ROW_COUNT = 1 << 20;

  private static final int MIN_LARGE_COLUMN_COUNT = 13;

  /** Draws prefer columns below this selectivity, whose candidates are the long and many ones. */
  private static final double MAX_PREFERRED_SELECTIVITY_BITS = 4;

  private static final int SMALL_PILOT_ROW_COUNT = 1 << 14;
  private static final int LARGE_PILOT_ROW_COUNT = 1 << 17;
  private static final int PILOT_QUERY_COUNT = 8;

  /** Each round reads the rows again, which costs as much as several queries. */
  private static final int MIN_ROUND_QUERY_COUNT = 16;

  /** Each round has at most this many times the queries of the one before. */
  private static final int ROUND_GROWTH = 4;

  /** Small, since the regions learn as they run, and so cost less than a weak cover suggests. */
  private static final double BUDGET_SHARE = 1.0 / 256;

  /**
   * The plans that the first close pair of an RHS saves, which the estimate of the regions does not
   * include. The n-th saves one n-th of this, since many of them indicate a large result.
   */
  private static final double CLOSE_PAIR_YIELD_WORK = 400_000;

  /** An RHS whose close pairs have left no candidate shows that the search converges. */
  private static final double FINISHED_RHS_YIELD_WORK = 2 * CLOSE_PAIR_YIELD_WORK;

  /** What a query costs the driver, whatever the rows. */
  private static final double DRAW_WORK = 5000;

  /** An RHS is given up after this many queries in a row without a close pair. */
  private static final int MAX_MISS_COUNT = 3;

  /** With several left-hand sides to avoid, the attempts at a draw for each column of the first. */
  private static final int DRAWS_PER_COLUMN = 4;

  /** A close pair differs in at most one of this many columns, within the limits below. */
  private static final int COLUMNS_PER_DIFFERENCE = 8;

  private static final int MIN_DIFFERENCE_LIMIT = 2;
  private static final int MAX_DIFFERENCE_LIMIT = 8;

  private final JobContext job;
  private final SearchState state;
  private final EncodedTable table;
  private final StageRunner stages;
  private final CostModel.Budget budget;
  private final int level;
  private final ColumnSet columns;
  private final ColumnSet preferredColumns;
  private final ColumnSet identifiers;
  private final SplittableRandom random = new SplittableRandom(1);

  /** By bit, the other columns that determine it. */
  private final List<ColumnSet> determinants;

  private final List<Target> targets = new ArrayList<>();

  /** The work for each query of the last round. */
  private double queryWork;

  /** The workers that answered the last round. */
  private int workerCount;

  private boolean started;
  private boolean suspended;

  /** One right-hand side. */
  private static final class Target {
    final int rhsBit;

    /** The left-hand sides that were drawn, and that no worker has refuted. */
    final List<ColumnSet> unrefutedLhsList = new ArrayList<>();

    int missCount;
    int closeCount;

    Target(int rhsBit) {
      this.rhsBit = rhsBit;
    }
  }

  private record Draw(Target target, FindWitnesses.Query query) {}

  public MaximalWitnessSearch(
      JobContext job,
      EncodedTable table,
      StageRunner stages,
      SearchState state,
      ColumnSet identifiers,
      CostModel costs) {
    budget = costs.createBudget("witness_work", BUDGET_SHARE);
    level = costs.getLevel();
    this.identifiers = identifiers;
    this.job = job;
    this.state = state;
    this.table = table;
    this.stages = stages;
    columns = state.space.getRepeatingColumns();
    determinants =
        new ArrayList<>(Collections.nCopies(state.space.getBitCount(), state.space.getEmptySet()));
    ColumnSet preferred = state.space.getEmptySet();
    for (int bit : columns.toArray()) {
      if (state.space.selectivityBits()[bit] < MAX_PREFERRED_SELECTIVITY_BITS) {
        preferred = preferred.with(bit);
      }
      for (int determined : state.space.closures().get(bit).without(bit).toArray()) {
        determinants.set(determined, determinants.get(determined).with(bit));
      }
    }
    preferredColumns = preferred;
    // Every pair differs in a unique column, so the key bit stands for those too.
    for (int bit : state.cover.getRhs().minus(state.space.uniqueColumns()).toArray()) {
      targets.add(new Target(bit));
    }
    Collections.shuffle(targets, random);
  }

  /** Returns whether close pairs are expected by chance alone, since the rows carry so few bits. */
  public boolean expectsClosePairs() {
    // An identifier determines most columns, but bounds their bits only for its few equal pairs.
    double rowBits = 0;
    for (int bit : columns.toArray()) {
      rowBits +=
          identifiers.containsAll(determinants.get(bit)) ? state.space.selectivityBits()[bit] : 0;
    }
    double pairCountBits = 2 * Math.log((double) job.rowCount) / Math.log(2);
    return rowBits < 2 * pairCountBits;
  }

  /**
   * Starts the search, and returns whether this call found close pairs. No round starts once {@code
   * isOverdue}.
   */
  public boolean addWitnesses(BooleanSupplier isOverdue) {
    if (started) {
      return false;
    }
    started = true;
    if (columns.size()
        < (job.rowCount < MIN_LARGE_ROW_COUNT ? MIN_COLUMN_COUNT : MIN_LARGE_COLUMN_COUNT)) {
      return false;
    }
    int pilotRowCount = expectsClosePairs() ? LARGE_PILOT_ROW_COUNT : SMALL_PILOT_ROW_COUNT;
    if (!runRound(drawQueries(PILOT_QUERY_COUNT), pilotRowCount)) {
      return false;
    }
    // The other rows may refute what the pilot's rows satisfy.
    targets.forEach(target -> target.unrefutedLhsList.clear());
    double workerRowCount = (double) job.rowCount / workerCount;
    queryWork *=
        Math.max(1, Math.min(workerRowCount, job.config.witnessRowCount()) / pilotRowCount);
    runRounds(job.config.maxInitialWitnessRoundCount(), isOverdue);
    return true;
  }

  public boolean hasStarted() {
    return started;
  }

  /** Returns whether the search has ended for its budget alone. */
  public boolean isSuspended() {
    return suspended;
  }

  /** Continues a suspended search, with {@code work} more in its budget. */
  public void resumeSearch(double work, BooleanSupplier isOverdue) {
    job.statistics.addCount("witness_resumptions", 1);
    budget.addYield(work);
    runRounds(Integer.MAX_VALUE, isOverdue);
  }

  private void runRounds(int maxRoundCount, BooleanSupplier isOverdue) {
    suspended = false;
    for (int round = 0, count = MIN_ROUND_QUERY_COUNT;
        !targets.isEmpty() && !isOverdue.getAsBoolean();
        round++, count *= ROUND_GROWTH) {
      count = Math.min(count, Math.max(MIN_ROUND_QUERY_COUNT, targets.size()));
      count = Math.min(count, MAX_MISS_COUNT * targets.size());
      int minCount = Math.min(count, PILOT_QUERY_COUNT);
      if (!budget.canSpend(count * queryWork)) {
        count = Math.min(count, (int) (budget.getRemainingWork() / queryWork));
      }
      if (count < minCount || round == maxRoundCount) {
        suspended = true;
        break;
      }
      runRound(drawQueries(count), Integer.MAX_VALUE);
      // A short round must not always serve the same targets.
      Collections.rotate(targets, -count);
      targets.removeIf(target -> target.missCount >= MAX_MISS_COUNT);
    }
    state.cover.compactSets(job.compute);
  }

  /** Draws for the targets in turn, and removes those that have no new candidate. */
  private List<Draw> drawQueries(int count) {
    List<Draw> draws = new ArrayList<>();
    List<Target> drawable = new ArrayList<>(targets);
    for (int pass = 0; pass < MAX_MISS_COUNT && draws.size() < count; pass++) {
      for (Target target : List.copyOf(drawable)) {
        if (draws.size() < count && !drawQuery(target, draws)) {
          drawable.remove(target);
          if (pass == 0) {
            targets.remove(target);
            budget.addYield(target.closeCount > 0 ? FINISHED_RHS_YIELD_WORK : 0);
          }
        }
      }
    }
    return draws;
  }

  /**
   * Draws a candidate that lacks a column of each earlier one. Otherwise nearly every draw would be
   * a short LHS that holds.
   */
  private boolean drawQuery(Target target, List<Draw> draws) {
    ColumnSet allowed = columns.without(target.rhsBit).minus(determinants.get(target.rhsBit));
    List<ColumnSet> avoided = target.unrefutedLhsList;
    int[] firstBits = avoided.isEmpty() ? new int[] {target.rhsBit} : avoided.getFirst().toArray();
    int start = random.nextInt(Long.SIZE * Long.SIZE);
    for (int i = 0; i < firstBits.length * (avoided.size() > 1 ? DRAWS_PER_COLUMN : 1); i++) {
      ColumnSet usable = allowed.without(firstBits[(start + i) % firstBits.length]);
      for (ColumnSet earlier : avoided) {
        if (usable.containsAll(earlier) && !earlier.isEmpty()) {
          usable = usable.without(earlier.toArray()[random.nextInt(earlier.size())]);
        }
      }
      ColumnSet lhs = drawLhs(usable, target.rhsBit);
      if (lhs != null) {
        avoided.add(lhs);
        draws.add(new Draw(target, new FindWitnesses.Query(lhs, target.rhsBit, allowed)));
        return true;
      }
    }
    return false;
  }

  private @Nullable ColumnSet drawLhs(ColumnSet usable, int rhsBit) {
    ColumnSet preferred = usable.intersect(preferredColumns);
    ColumnSet lhs = CandidateSampler.drawLhs(state.cover, preferred, rhsBit, random);
    return lhs != null || preferred.equals(usable)
        ? lhs
        : CandidateSampler.drawLhs(state.cover, usable, rhsBit, random);
  }

  /** Returns whether a close pair was found. */
  private boolean runRound(List<Draw> draws, int maxRowCount) {
    if (draws.isEmpty()) {
      return false;
    }
    List<FindWitnesses.Query> queries = new ArrayList<>();
    draws.forEach(draw -> queries.add(draw.query));
    boolean[] close = new boolean[draws.size()];
    for (FindWitnesses.Reply reply : runQueries(queries, maxRowCount)) {
      for (int i = 0; i < reply.queryIndexes().length; i++) {
        Draw draw = draws.get(reply.queryIndexes()[i]);
        draw.target.unrefutedLhsList.remove(draw.query.lhs());
        close[reply.queryIndexes()[i]] |= isClose(reply.agreeSets().get(i));
      }
    }
    int closeCount = 0;
    for (int i = 0; i < close.length; i++) {
      Target target = draws.get(i).target;
      target.missCount = close[i] ? 0 : target.missCount + 1;
      closeCount += close[i] ? 1 : 0;
      // A longer LHS is no candidate of this job.
      if (close[i] && draws.get(i).query.lhs().size() <= level) {
        // A path has up to one plan for each column, and each scans at least one set for each.
        double pathWork =
            (double) Math.min(level, columns.size()) * columns.size() * columns.words().length;
        budget.addYield((CLOSE_PAIR_YIELD_WORK + pathWork) / ++target.closeCount);
      }
    }
    job.statistics.addCount("close_witnesses", closeCount);
    return closeCount > 0;
  }

  private boolean isClose(ColumnSet agreeSet) {
    return columns.size() - agreeSet.size()
        <= Math.clamp(
            columns.size() / COLUMNS_PER_DIFFERENCE, MIN_DIFFERENCE_LIMIT, MAX_DIFFERENCE_LIMIT);
  }

  /**
   * Runs {@code queries} on at most {@code maxRowCount} rows of each worker, and adds the witnesses
   * to the cover.
   */
  private List<FindWitnesses.Reply> runQueries(List<FindWitnesses.Query> queries, int maxRowCount) {
    int[] columnIndexes = state.space.getRepresentatives(columns, table.getEncoding());
    List<FindWitnesses.Reply> replies =
        job.statistics.measureTime(
            "witness_microseconds",
            () ->
                stages.queryTable(shardIndexes ->
                    new FindWitnesses(
                        job.tag,
                        table.getDataId(),
                        shardIndexes,
                        columns,
                        columnIndexes,
                        table.getCodeBits(columnIndexes),
                        job.options.nullsDistinct(),
                        Math.min(maxRowCount, job.config.witnessRowCount()),
                        queries)));
    job.statistics.addCount("witness_queries", queries.size());
    double work =
        DRAW_WORK * queries.size()
            + replies.stream().mapToLong(FindWitnesses.Reply::workCount).sum();
    budget.addCost(work);
    queryWork = work / queries.size();
    workerCount = replies.size();
    SetList agreeSets = new SetList(columns.words().length);
    for (FindWitnesses.Reply reply : replies) {
      reply.agreeSets().forEach(agreeSet -> agreeSets.add(agreeSet.words()));
    }
    state.addAgreeSets(agreeSets.toArrays());
    return replies;
  }
}
