package dev.keymine.engine.search.level.driver;

import dev.keymine.engine.driver.EncodedTable;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.driver.StageRunner;
import dev.keymine.engine.job.ScanReceipt;
import dev.keymine.engine.search.fingerprint.driver.FingerprintCheck;
import dev.keymine.engine.search.fingerprint.driver.FingerprintValidator;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.CompareMinorityRows;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.Comparison;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.FindMinorityRows;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.Groups;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.MinorityRows;
import dev.keymine.engine.search.level.protocol.MinorityRowProtocol.Row;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.search.state.StreamFactory;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.rpc.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds all violations of a rule in a few groups of rows, however large those are. Each shard
 * holder compares its own rows with their minority rows.
 */
public final class MinorityRowSearch {
  private static final int MAX_MINORITY_ROW_COUNT = 1024;
  private static final int MAX_PAIRS_PER_TABLE_ROW = 4;
  private static final int MAX_ROUTE_RHS_COUNT = 3;

  /** An RHS is tried on heavy rows if this share of their candidates has it. */
  private static final double MIN_RHS_SHARE = 0.2;

  /** The usual RHS of a group is the most frequent among this many rows of each holder. */
  private static final int VOTE_COUNT = 3;

  private final JobContext job;
  private final EncodedTable table;
  private final StageRunner stages;
  private final SearchState state;
  private final int rhsBit;
  private final List<BucketFilter> scope;
  private final ShuffleKey lhs;
  private final long[] lhsValues;
  private final int[] columnIndexes;

  private MinorityRowSearch(
      JobContext job,
      EncodedTable table,
      StageRunner stages,
      SearchState state,
      List<BucketFilter> scope,
      ShuffleKey lhs,
      long[] lhsValues,
      int rhsBit) {
    this.scope = scope;
    this.job = job;
    this.table = table;
    this.stages = stages;
    this.state = state;
    this.rhsBit = rhsBit;
    this.lhs = lhs;
    this.lhsValues = lhsValues;
    columnIndexes =
        state.space.getRepresentatives(
            state.universe.without(ItemBlock.KEY_BIT), table.getEncoding());
  }

  /** Returns whether {@code lhs -> rhsBit} is decided, or else has too many violations. */
  public static boolean decideRule(
      JobContext job,
      EncodedTable table,
      StageRunner stages,
      SearchState state,
      FingerprintValidator validator,
      ColumnSet lhs,
      int rhsBit) {
    FingerprintCheck check =
        validator.findConflicts(new Item(lhs, state.space.getEmptySet().with(rhsBit)));
    boolean decided =
        check.isVerified()
            || (!check.hasOverflowed()
                && new MinorityRowSearch(
                        job,
                        table,
                        stages,
                        state,
                        List.of(),
                        check.getPlan().key(),
                        check.listConflictingKeys(Integer.MAX_VALUE),
                        rhsBit)
                    .addViolations());
    if (decided) {
      state.addDecided(new Item(lhs, state.space.closures().get(rhsBit).minus(lhs)));
    }
    return decided;
  }

  /**
   * Decides the most common right-hand sides of a route of heavy rows, and returns the rest of it.
   */
  static Route reduceRoute(
      JobContext job, EncodedTable table, StageRunner stages, SearchState state, Route route) {
    int[] counts = new int[state.space.getBitCount()];
    for (Item item : route.candidates()) {
      Arrays.stream(Route.reduceRhs(state, item.rhs()).toArray()).forEach(bit -> counts[bit]++);
    }
    List<Integer> rhsBits =
        IntStream.range(1, counts.length)
            .filter(bit -> counts[bit] > MIN_RHS_SHARE * route.candidates().size())
            .boxed()
            .sorted(Comparator.reverseOrder())
            .limit(MAX_ROUTE_RHS_COUNT)
            .toList();
    if (rhsBits.isEmpty()) {
      return route;
    }
    ShuffleKey key = new StreamFactory(job, table, state.space).createRouteKey(route.columns());
    long[] values =
        new MinorityRowSearch(
                job, table, stages, state, route.scope(), key, new long[0], rhsBits.getFirst())
            .findMinorityRows(null, 0).stream()
                .flatMap(reply -> reply.otherLhsValues().stream())
                .mapToLong(Long::longValue)
                .distinct()
                .toArray();
    ColumnSet openRhs = state.universe;
    for (int rhsBit : rhsBits) {
      if (openRhs.contains(rhsBit)
          && new MinorityRowSearch(job, table, stages, state, route.scope(), key, values, rhsBit)
              .addViolations()) {
        openRhs = openRhs.minus(state.space.closures().get(rhsBit));
        job.statistics.addCount("reduced_routes", 1);
      }
    }
    List<Item> open = new ArrayList<>();
    for (Item item : route.candidates()) {
      open.add(new Item(item.lhs(), item.rhs().intersect(openRhs)));
    }
    open.removeIf(item -> item.rhs().isEmpty());
    return route.replaceCandidates(open);
  }

  /** Returns whether the cover then has all violations. */
  private boolean addViolations() {
    if (lhsValues.length > MAX_MINORITY_ROW_COUNT / VOTE_COUNT) {
      return false;
    }
    List<MinorityRows> votes = findMinorityRows(null, VOTE_COUNT);
    List<Row> minorityRows =
        listRows(findMinorityRows(chooseUsualCodes(listRows(votes)), Integer.MAX_VALUE));
    double pairCount = 0;
    for (Row minorityRow : minorityRows) {
      // Such a row would have to be told from itself.
      if (job.options.nullsDistinct() && getRhsCode(minorityRow) == CodeSource.NULL_CODE) {
        return false;
      }
      pairCount +=
          (double) votes.stream().mapToLong(reply -> reply.groupSizes()[minorityRow.group()]).sum();
    }
    return minorityRows.size() <= MAX_MINORITY_ROW_COUNT
        && pairCount <= (double) MAX_PAIRS_PER_TABLE_ROW * job.rowCount
        && (minorityRows.isEmpty() || compareMinorityRows(minorityRows));
  }

  private long[] chooseUsualCodes(List<Row> votes) {
    long[] codes = new long[lhsValues.length];
    int[] bestCounts = new int[codes.length];
    Map<List<Long>, Integer> counts = new HashMap<>();
    for (Row vote : votes) {
      int count = counts.merge(List.of((long) vote.group(), getRhsCode(vote)), 1, Integer::sum);
      if (count > bestCounts[vote.group()]) {
        bestCounts[vote.group()] = count;
        codes[vote.group()] = getRhsCode(vote);
      }
    }
    // Two NULLs that equal nothing violate the rule, so NULL cannot be usual.
    long unequalCode = job.options.nullsDistinct() ? CodeSource.NULL_CODE : -1;
    return Arrays.stream(codes).map(code -> code == unequalCode ? -1 : code).toArray();
  }

  private List<MinorityRows> findMinorityRows(long @Nullable [] usualCodes, int groupLimit) {
    return scanTable(
        groups -> new FindMinorityRows(groups, usualCodes, groupLimit, MAX_MINORITY_ROW_COUNT + 1));
  }

  private boolean compareMinorityRows(List<Row> minorityRows) {
    int[] digestColumnIndexes = state.findDigestColumnIndexes();
    int setLimit = state.getWitnessBudget(1, 0);
    List<Comparison> replies =
        scanTable(groups ->
            new CompareMinorityRows(
                groups,
                minorityRows,
                state.cover.getRhs(),
                Objects.requireNonNullElse(digestColumnIndexes, new int[0]),
                setLimit));
    AgreeSetBuffer agreeSets = new AgreeSetBuffer(state);
    for (Comparison reply : replies) {
      if (digestColumnIndexes != null) {
        state.recordWitnesses(reply.witnesses());
      }
      agreeSets.addSets(reply.witnesses().agreeSets());
    }
    agreeSets.flushSets();
    job.statistics.addCount("deviant_rows", minorityRows.size());
    return replies.stream().allMatch(Comparison::complete);
  }

  private <R extends ScanReceipt> List<R> scanTable(Function<Groups, Request<R>> createRequest) {
    return stages.scanTable(splitIds -> createRequest.apply(createGroups(splitIds)));
  }

  private Groups createGroups(int[] splitIds) {
    return new Groups(
        job.tag,
        table.getDataId(),
        splitIds,
        scope,
        lhs,
        lhsValues,
        rhsBit,
        columnIndexes,
        job.options.nullsDistinct());
  }

  private long getRhsCode(Row row) {
    return row.codes()[rhsBit - 1];
  }

  private static List<Row> listRows(List<MinorityRows> replies) {
    return replies.stream().flatMap(reply -> reply.rows().stream()).toList();
  }
}
