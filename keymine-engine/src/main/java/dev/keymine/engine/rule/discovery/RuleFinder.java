package dev.keymine.engine.rule.discovery;

import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.rule.protocol.CountViolations.Tally;
import dev.keymine.lattice.ColumnRole;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RealRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the real rules. The sample proposes them, and only counts on all rows confirm them. */
public final class RuleFinder {
  /** The search is repeated without a refuted dependency, which may have implied real ones. */
  private static final int MAX_ROUND_COUNT = 3;

  private final JobContext job;
  private final RuleJudge judge;
  private final RowGroups rows;
  private final int maxLhsSize;
  private final long maxViolationCount;
  private final Map<Item, Counted> counts = new HashMap<>();

  private record Item(ColumnSet lhs, int rhs) {}

  private record Counted(Tally tally, boolean refuted) {
    long countNonNullViolations() {
      return tally.removalRowCount() - tally.nullRemovalRowCount();
    }
  }

  private record Search(List<Proposal> proposals, int searchedLevel, boolean truncated) {}

  /** {@code columns} is by table index. No rule has over {@code maxViolationCount} violations. */
  public RuleFinder(
      JobContext job, GroupSample sample, List<ColumnStatistics> columns, long maxViolationCount) {
    this.maxViolationCount = maxViolationCount;
    this.job = job;
    judge = new RuleJudge(sample, columns, job.rowCount, job.options.nullsDistinct());
    rows = job.compute.call(judge::listDistinctRows);
    maxLhsSize = job.options.maxLhs() < 0 ? Integer.MAX_VALUE : job.options.maxLhs();
  }

  /**
   * Returns the rules. The arguments of both functions have table indexes.
   *
   * @param isVerified accepts an LHS and an RHS or {@link RealRule#KEY} that are known to hold
   * @param countViolations returns the tallies of candidates on all rows, by candidate and RHS
   */
  public RealRules findRules(
      BiPredicate<int[], Integer> isVerified,
      Function<List<Candidate>, List<List<Tally>>> countViolations) {
    for (int round = 1; ; round++) {
      Search search = searchSample();
      countProposals(search.proposals, isVerified, countViolations);
      boolean hasLostPremise =
          search.proposals.stream().anyMatch(rule -> isRefuted(rule) && isPremise(rule));
      if (!hasLostPremise || round == MAX_ROUND_COUNT) {
        return new RealRules(
            search.proposals.stream()
                .filter(rule -> !isRefuted(rule))
                .sorted(createOrder(search.proposals))
                .map(this::describeRule)
                .toList(),
            search.searchedLevel,
            search.truncated || hasLostPremise);
      }
    }
  }

  /** Nothing follows from a constant, a unique column or an alternate identifier alone. */
  private static boolean isPremise(Proposal rule) {
    return rule.lhs().size() > (rule.isKey() ? 1 : 0)
        && rule.equals(new Proposal(rule.lhs(), rule.rhs()));
  }

  private Search searchSample() {
    RuleSet rules = new RuleSet(judge::isOptional);
    SingleColumnSearch singles =
        new SingleColumnSearch(
            judge, rows, this::isRefuted, job.snapshot.shards().size(), job.compute);
    singles.addRules(rules, job.compute);
    CompositeSearch composites =
        new CompositeSearch(judge, singles, rows, rules, this::isRefuted, job.compute);
    composites.addRules(maxLhsSize, job.options.keysOnly());
    List<Proposal> proposals = new ArrayList<>(rules.proposals);
    for (int column = 0; column < judge.columnCount; column++) {
      int[] ids = judge.sample.getIds(column);
      if (ids.length >= RealRules.MIN_CONSTANT_ROW_COUNT
          && Arrays.stream(ids).allMatch(id -> id == ids[0])) {
        // A flag that is rarely set is no broken constant.
        proposals.add(new Proposal(judge.emptySet, column, 0));
      }
    }
    proposals.removeIf(rule -> job.options.keysOnly() && !rule.isKey());
    return new Search(proposals, composites.getSearchedLevel(), composites.isTruncated());
  }

  private boolean isRefuted(Proposal rule) {
    Counted counted = counts.get(new Item(rule.lhs(), rule.rhs()));
    return counted != null && counted.refuted;
  }

  /** Counts all right-hand sides of one LHS together. */
  private void countProposals(
      List<Proposal> proposals,
      BiPredicate<int[], Integer> isVerified,
      Function<List<Candidate>, List<List<Tally>>> countViolations) {
    Map<ColumnSet, List<Proposal>> uncounted = new LinkedHashMap<>();
    for (Proposal rule : proposals) {
      if (isVerified.test(listTableIndexes(rule.lhs()), getTableIndex(rule.rhs()))) {
        addCount(rule, Tally.EMPTY);
      } else if (!counts.containsKey(new Item(rule.lhs(), rule.rhs()))) {
        uncounted.computeIfAbsent(rule.lhs(), _ -> new ArrayList<>()).add(rule);
      }
    }
    List<List<Proposal>> groups = List.copyOf(uncounted.values());
    if (groups.isEmpty()) {
      return;
    }
    job.statistics.addCount("counted_rule_groups", groups.size());
    List<List<Tally>> tallies =
        countViolations.apply(
            groups.stream()
                .map(group ->
                    new Candidate(
                        listTableIndexes(group.getFirst().lhs()),
                        group.stream().mapToInt(rule -> getTableIndex(rule.rhs())).toArray()))
                .toList());
    for (int i = 0; i < groups.size(); i++) {
      for (int j = 0; j < groups.get(i).size(); j++) {
        addCount(groups.get(i).get(j), tallies.get(i).get(j));
      }
    }
  }

  private void addCount(Proposal rule, Tally tally) {
    long violationCount = tally.removalRowCount() - tally.nullRemovalRowCount();
    counts.put(
        new Item(rule.lhs(), rule.rhs()),
        new Counted(
            tally,
            violationCount
                > Math.min(
                    (double) maxViolationCount,
                    rule.computeViolationLimit((double) countRows(rule.lhs())))));
  }

  /** Returns an upper bound on the rows without a NULL in {@code lhs}. */
  private long countRows(ColumnSet lhs) {
    return Arrays.stream(lhs.toArray())
        .mapToLong(judge::countNonNullRows)
        .min()
        .orElse(job.rowCount);
  }

  /**
   * Keys come first. Dependencies go by size, and then by the columns that their LHS determines.
   */
  private Comparator<Proposal> createOrder(List<Proposal> proposals) {
    Map<ColumnSet, Long> rhsCounts =
        proposals.stream().collect(Collectors.groupingBy(Proposal::lhs, Collectors.counting()));
    return Comparator.<Proposal, Boolean>comparing(rule -> !rule.isKey())
        .thenComparing(rule -> rule.lhs().isEmpty())
        .thenComparing(rule -> rule.isKey() && getWeakestRole(rule.lhs()) == ColumnRole.MEASURE)
        .thenComparing(
            rule -> rule.isKey() && Arrays.stream(rule.lhs().toArray()).anyMatch(judge::isOptional))
        .thenComparingInt(rule -> rule.lhs().size())
        .thenComparingLong(
            rule -> rule.isKey() ? 0 : -Objects.requireNonNull(rhsCounts.get(rule.lhs())))
        .thenComparing(rule -> getWeakestRole(rule.lhs()))
        .thenComparing(rule -> rule.lhs().toArray(), Arrays::compare)
        .thenComparingInt(Proposal::rhs);
  }

  private ColumnRole getWeakestRole(ColumnSet lhs) {
    return Arrays.stream(lhs.toArray())
        .mapToObj(judge::getRole)
        .max(Comparator.naturalOrder())
        .orElse(ColumnRole.OTHER);
  }

  private RealRule describeRule(Proposal rule) {
    Counted counted = Objects.requireNonNull(counts.get(new Item(rule.lhs(), rule.rhs())));
    return new RealRule(
        listTableIndexes(rule.lhs()),
        getTableIndex(rule.rhs()),
        counted.countNonNullViolations(),
        counted.tally.nullRemovalRowCount() > 0,
        estimateValueCount(rule.lhs()));
  }

  private long estimateValueCount(ColumnSet lhs) {
    if (lhs.size() == 1) {
      return judge.getValueCount(lhs.toArray()[0]);
    }
    RowGroups groups = judge.groupRows(rows, lhs);
    double singleShare = 1 - (double) groups.getRowCount() / Math.max(1, rows.getRowCount());
    return groups.count() + Math.round(singleShare * countRows(lhs));
  }

  private int[] listTableIndexes(ColumnSet columns) {
    return IntStream.of(columns.toArray()).map(this::getTableIndex).toArray();
  }

  private int getTableIndex(int column) {
    return column == RealRule.KEY ? RealRule.KEY : judge.sample.columns().get(column).tableIndex();
  }
}
