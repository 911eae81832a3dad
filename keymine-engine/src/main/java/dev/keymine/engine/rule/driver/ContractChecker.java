package dev.keymine.engine.rule.driver;

import dev.keymine.api.Contract;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleSettings;
import dev.keymine.api.result.Explanation;
import dev.keymine.api.result.RuleReport;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.rule.protocol.CountViolations;
import dev.keymine.engine.rule.protocol.CountViolations.Tally;
import dev.keymine.engine.scope.RowScope;
import dev.keymine.engine.shuffle.protocol.FindRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Checks all rules of a contract together, and finds rows that break those that fail. */
final class ContractChecker {
  private static final Comparator<FindRows.RowId> FILE_ORDER =
      Comparator.comparingInt(FindRows.RowId::shardIndex)
          .thenComparingLong(FindRows.RowId::rowIndex);

  private final ClusterSession session;
  private final Contract contract;
  private final RulePlan plan;
  private final long memoryBytes;

  /** The counts of one rule, and the rows that show them. */
  private record Finding(
      Rule rule, long limit, long groupCount, long violationCount, List<FindRows.RowId> witness) {}

  ContractChecker(
      ClusterSession session,
      Contract contract,
      RuleSettings.NullMode defaultNulls,
      long memoryBytes) {
    this.session = session;
    this.contract = contract;
    this.memoryBytes = memoryBytes;
    plan = RulePlan.ofContract(session, contract, defaultNulls);
  }

  RuleReport.Check checkContract() {
    List<Finding> findings = new ArrayList<>();
    // Reading a row costs a pass over its file, which a rule within its limit is spared.
    for (Rule rule : plan.notNullRules) {
      long nullCount = plan.countNullRows(rule);
      long limit = rule.maxViolations().resolveRowCount(plan.countSelectedRows(rule));
      findings.add(
          new Finding(
              rule,
              limit,
              0,
              nullCount,
              nullCount <= limit
                  ? List.of()
                  : findRows(plan.findNullScopeColumn(rule), new long[] {RowScope.INCLUDED_CODE})
                      .subList(0, 1)));
    }
    List<Candidate> items = plan.rules.stream().map(plan::resolveRule).toList();
    List<Tally> tallies = countViolations(items);
    for (int i = 0; i < items.size(); i++) {
      Rule rule = plan.rules.get(i);
      Tally tally = tallies.get(i);
      long limit = rule.maxViolations().resolveRowCount(plan.countCheckedRows(rule));
      findings.add(
          new Finding(
              rule,
              limit,
              tally.violatingGroupCount(),
              tally.removalRowCount(),
              tally.removalRowCount() <= limit
                  ? List.of()
                  : findWitness(items.get(i), tally.groups().getFirst())));
    }
    List<FindRows.RowId> witnesses =
        findings.stream().flatMap(finding -> finding.witness.stream()).toList();
    Map<FindRows.RowId, Explanation.Row> rows =
        new WitnessReader(session, witnesses.size()).describeRows(witnesses);
    List<RuleReport.RuleCheck> checks =
        findings.stream().map(finding -> describeFinding(finding, rows)).toList();
    int notNullCount = plan.notNullRules.size();
    return new RuleReport.Check(
        session.snapshot.name(),
        session.rowCount,
        contract,
        checks.subList(0, notNullCount),
        checks.subList(notNullCount, checks.size()));
  }

  private RuleReport.RuleCheck describeFinding(
      Finding finding, Map<FindRows.RowId, Explanation.Row> rows) {
    return new RuleReport.RuleCheck(
        finding.rule,
        finding.limit,
        new Explanation(
            finding.violationCount == 0,
            plan.countSelectedRows(finding.rule),
            finding.groupCount,
            finding.violationCount,
            finding.witness.stream().map(id -> Objects.requireNonNull(rows.get(id))).toList()));
  }

  /** Returns the tally of each item. */
  private List<Tally> countViolations(List<Candidate> items) {
    if (items.isEmpty() || session.rowCount <= 1) {
      return Collections.nCopies(items.size(), Tally.EMPTY);
    }
    return RuleCounter.create(session, items, memoryBytes).countItems(items, 1);
  }

  /** Returns a row that would be kept, and one that conflicts with it. */
  private List<FindRows.RowId> findWitness(Candidate item, CountViolations.Group group) {
    Function<long[], List<FindRows.RowId>> findByRhs =
        rhsCodes ->
            findRows(
                item.listColumns(),
                LongStream.concat(Arrays.stream(group.lhsCodes()), Arrays.stream(rhsCodes))
                    .toArray());
    List<FindRows.RowId> kept = findByRhs.apply(group.keptRhsCodes());
    return Arrays.equals(group.otherRhsCodes(), group.keptRhsCodes())
        ? kept.subList(0, 2)
        : List.of(kept.getFirst(), findByRhs.apply(group.otherRhsCodes()).getFirst());
  }

  private List<FindRows.RowId> findRows(int[] columns, long[] codes) {
    List<FindRows.Reply> replies =
        session.stages.queryTable(shardIndexes ->
            new FindRows(session.tag, session.table.getDataId(), shardIndexes, columns, codes));
    return replies.stream().flatMap(reply -> reply.rows().stream()).sorted(FILE_ORDER).toList();
  }
}
