package dev.keymine.engine.rule.discovery;

import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.rule.protocol.CountViolations;
import dev.keymine.engine.rule.protocol.CountViolations.Tally;
import dev.keymine.lattice.ColumnRole;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RealRules;
import dev.keymine.lattice.RepeatedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Finds the real rules. The sample proposes them, and only counts on all rows confirm them. */
public final class RuleFinder {
  /** The search is repeated without a refuted dependency, which may have implied real ones. */
  private static final int MAX_ROUND_COUNT = 3;

  /**
   * A table of up to this many columns whose keys may all be generated ids gets some counts for a
   * natural key. A wider one has too many accidental pairs of selective columns, and gets only the
   * keys that hold; see {@link FoundRules}.
   */
  private static final int MAX_NARROW_COLUMN_COUNT = 24;

  private static final int MAX_NATURAL_KEY_COUNT = 2;

  private final JobContext job;
  private final RuleJudge judge;
  private final RowGroups rows;
  private final int maxLhsSize;
  private final TableAccess table;
  private final RuleCounts counts;

  /**
   * The operations on all rows. Their arguments have table indexes.
   *
   * @param isVerified accepts an LHS and an RHS or {@link RealRule#KEY} that are known to hold
   * @param countViolations returns the tallies of candidates, by candidate and RHS
   * @param fetchGroups returns rows of the given groups of an LHS, with the columns of the sample
   */
  public record TableAccess(
      BiPredicate<int[], Integer> isVerified,
      Function<List<Candidate>, List<List<Tally>>> countViolations,
      BiFunction<int[], List<CountViolations.Group>, GroupSample> fetchGroups) {}

  private record Search(
      List<Proposal> proposals, SingleColumnSearch singles, CompositeSearch composites) {}

  /** {@code columns} is by table index. No rule has over {@code maxViolationCount} violations. */
  public RuleFinder(
      JobContext job,
      GroupSample sample,
      List<ColumnStatistics> columns,
      long maxViolationCount,
      TableAccess table) {
    this.job = job;
    this.table = table;
    judge = new RuleJudge(sample, columns, job.rowCount, job.options.nullsDistinct());
    rows = job.compute.call(judge::listDistinctRows);
    maxLhsSize = job.options.maxLhs() < 0 ? Integer.MAX_VALUE : job.options.maxLhs();
    counts = new RuleCounts(job, judge, rows, table, maxViolationCount);
  }

  public FoundRules findRules() {
    Set<Proposal> refutedKeys = new LinkedHashSet<>();
    for (int round = 1; ; round++) {
      Search search = searchSample();
      counts.countProposals(search.proposals);
      search.proposals.stream()
          .filter(rule -> rule.isKey() && counts.isRefuted(rule))
          .forEach(refutedKeys::add);
      boolean hasLostPremise =
          search.proposals.stream().anyMatch(rule -> counts.isRefuted(rule) && isPremise(rule));
      if (!hasLostPremise || round == MAX_ROUND_COUNT) {
        return new FoundRules(
            new RealRules(
                completeRules(search, refutedKeys),
                search.composites.getSearchedLevel(),
                search.composites.isTruncated() || hasLostPremise,
                search.composites.areKeysTruncated() || hasLostPremise),
            listValueCounts(search.singles),
            (double) Arrays.stream(judge.sample.uniformIds()).sum() / job.rowCount);
      }
    }
  }

  /** Returns {@link FoundRules#valueCounts}. */
  private long[] listValueCounts(SingleColumnSearch singles) {
    long[] valueCounts = new long[job.snapshot.schema().columns().size()];
    for (int column : singles.listRepresentatives()) {
      if (judge.getRole(column) != ColumnRole.MEASURE && !judge.isOptional(column)) {
        valueCounts[judge.getTableIndex(column)] = judge.getValueCount(column);
      }
    }
    return valueCounts;
  }

  /** Returns the confirmed proposals, with the rules that only their counts show. */
  private List<RealRule> completeRules(Search search, Set<Proposal> refutedKeys) {
    RuleSet rules = new RuleSet(judge::isOptional);
    search.proposals.stream().filter(rule -> !counts.isRefuted(rule)).forEach(rules.proposals::add);
    BrokenKeys brokenKeys = new BrokenKeys(judge, counts, table, rules);
    if (judge.sample.rowCount() < job.rowCount) {
      if (!brokenKeys.hasRowKey()) {
        brokenKeys.addFirstRowKey(search.composites.listUndecidedKeys());
      } else if (judge.columnCount <= MAX_NARROW_COLUMN_COUNT
          && rules.listKeys().stream().allMatch(key -> key.size() == 1)) {
        brokenKeys.addFirstRowKey(
            search.composites.listUndecidedKeys().stream().limit(MAX_NATURAL_KEY_COUNT).toList());
      }
    }
    brokenKeys.addWiderKeys(refutedKeys, maxLhsSize, job.options.keysOnly());
    HiddenRules hiddenRules = new HiddenRules(judge, rows, counts, rules);
    hiddenRules.addRules();
    hiddenRules.addWiderRules(maxLhsSize);
    Map<Proposal, RepeatedRows> verdicts = brokenKeys.classifyKeys();
    return rules.proposals.stream()
        .sorted(createOrder(rules.proposals, verdicts))
        .map(rule -> describeRule(rule, verdicts.getOrDefault(rule, RepeatedRows.UNKNOWN)))
        .toList();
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
            judge, rows, counts::isRefuted, job.snapshot.shards().size(), job.compute);
    singles.addRules(rules, job.compute);
    CompositeSearch composites =
        new CompositeSearch(judge, singles, rows, rules, counts::isRefuted, job.compute);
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
    return new Search(proposals, singles, composites);
  }

  /**
   * Keys come first. Dependencies go by size, and then by the columns that their LHS determines.
   */
  private Comparator<Proposal> createOrder(
      List<Proposal> proposals, Map<Proposal, RepeatedRows> verdicts) {
    Map<ColumnSet, Long> rhsCounts =
        proposals.stream().collect(Collectors.groupingBy(Proposal::lhs, Collectors.counting()));
    return Comparator.<Proposal, Boolean>comparing(rule -> !rule.isKey())
        .thenComparing(rule -> rule.lhs().isEmpty())
        .thenComparing(rule ->
            verdicts.get(rule) == RepeatedRows.DIFFERENT
                || verdicts.get(rule) == RepeatedRows.MIXED)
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

  private RealRule describeRule(Proposal rule, RepeatedRows repeatedRows) {
    return new RealRule(
        judge.listTableIndexes(rule.lhs().toArray()),
        judge.getTableIndex(rule.rhs()),
        counts.getViolationCount(rule),
        counts.getTally(rule).nullRemovalRowCount() > 0,
        estimateValueCount(rule.lhs()),
        repeatedRows);
  }

  private long estimateValueCount(ColumnSet lhs) {
    if (lhs.size() == 1) {
      return judge.getValueCount(lhs.toArray()[0]);
    }
    RowGroups groups = judge.groupRows(rows, lhs);
    double singleShare = 1 - (double) groups.getRowCount() / Math.max(1, rows.getRowCount());
    return groups.count() + Math.round(singleShare * judge.countNonNullRows(lhs));
  }
}
