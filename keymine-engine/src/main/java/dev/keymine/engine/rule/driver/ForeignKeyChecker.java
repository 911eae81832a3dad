package dev.keymine.engine.rule.driver;

import dev.keymine.api.ListingOptions;
import dev.keymine.api.Rule;
import dev.keymine.api.result.Explanation;
import dev.keymine.api.result.RuleReport;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.join.driver.TableJoiner;
import dev.keymine.engine.join.protocol.JoinCounts;
import dev.keymine.engine.rule.protocol.CountViolations;
import dev.keymine.engine.shuffle.protocol.FindRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Checks the foreign keys of a contract, and selects the orphans of one for a listing. */
record ForeignKeyChecker(ClusterSession session, TableJoiner joiner) {
  /**
   * Returns {@code report} with the checks of its contract's foreign keys after the other rules.
   */
  RuleReport.Check addChecks(RuleReport.Check report) {
    List<Rule> rules = report.contract().foreignKeys();
    if (rules.isEmpty()) {
      return report;
    }
    List<RuleReport.RuleCheck> checks = new ArrayList<>(report.rules());
    List<TableJoiner.Outcome> outcomes = joiner.joinTables(rules);
    for (int i = 0; i < rules.size(); i++) {
      checks.add(describeOutcome(rules.get(i), outcomes.get(i), rules.size()));
    }
    return new RuleReport.Check(
        report.snapshotName(), report.rowCount(), report.contract(), report.notNull(), checks);
  }

  private RuleReport.RuleCheck describeOutcome(
      Rule rule, TableJoiner.Outcome outcome, int ruleCount) {
    JoinCounts.Side counts = outcome.counts().left();
    long orphanCount = counts.orphanRowCount();
    long limit = rule.maxViolations().resolveRowCount(counts.matchedRowCount() + orphanCount);
    List<Explanation.Row> witness = List.of();
    if (orphanCount > limit) {
      RowOrder order = new RowOrder(session.snapshot);
      FindRows.RowId first =
          Collections.min(
              joiner.findFirstRows(rule, counts.heaviestOrphans().getFirst()),
              Comparator.comparingLong(row -> order.getPosition(row.shardIndex(), row.rowIndex())));
      witness =
          List.copyOf(new WitnessReader(session, ruleCount).describeRows(List.of(first)).values());
    }
    return new RuleReport.RuleCheck(
        rule,
        limit,
        new Explanation(
            orphanCount == 0,
            outcome.selectedRowCount(),
            counts.orphanValueCount(),
            orphanCount,
            witness));
  }

  /**
   * Passes on at least the orphans within the limit of {@code listing}, as one group of which no
   * row is kept, and returns the counts of all.
   *
   * @param checkTally is given those counts before any row is looked for, and may throw
   */
  TableJoiner.OrphanCounts selectOrphans(
      Rule rule,
      ListingOptions listing,
      long memoryBytes,
      Consumer<CountViolations.Tally> checkTally,
      Consumer<ListedRow> consumer) {
    RowOrder order = new RowOrder(session.snapshot);
    try (ExternalSorter rows = ExternalSorter.create(session, memoryBytes)) {
      TableJoiner.OrphanCounts counts =
          joiner.findOrphans(
              rule,
              listing.applyLimit(Long.MAX_VALUE),
              memoryBytes,
              count -> checkTally.accept(createTally(count)),
              row ->
                  rows.addRecord(
                      new ListedRow(0, order.getPosition(row.shardIndex(), row.rowIndex()), false)
                          .encodeRecord()));
      long firstPosition = Long.MAX_VALUE;
      for (byte[] record : rows) {
        long position = ListedRow.decodeRecord(record).position();
        firstPosition = Math.min(firstPosition, position);
        consumer.accept(new ListedRow(firstPosition, position, false));
      }
      return counts;
    }
  }

  static CountViolations.Tally createTally(long orphanCount) {
    return CountViolations.Tally.ofCounts(Math.min(1, orphanCount), orphanCount, orphanCount);
  }
}
