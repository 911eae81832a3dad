package dev.keymine.engine.rule.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.rule.discovery.GroupSample;
import dev.keymine.engine.rule.discovery.GroupSampler;
import dev.keymine.engine.rule.discovery.RuleFinder;
import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.rule.protocol.CountViolations.Tally;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRules;
import dev.keymine.storage.spi.TableColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Runs a {@link RuleFinder} with the counters of rule jobs. */
public final class RuleDiscovery {
  private static final long COUNTER_MEMORY_BYTES = 16 << 20;

  private RuleDiscovery() {}

  /** Returns the rules that {@code sample} suggests. See {@link RuleFinder#findRules}. */
  public static RealRules findRules(
      ClusterSession session, GroupSample sample, BiPredicate<int[], Integer> isVerified) {
    return new RuleFinder(session, sample, describeColumns(session), Long.MAX_VALUE)
        .findRules(isVerified, candidates -> countViolations(session, candidates));
  }

  /** Returns the rules that at most {@code maxViolationCount} rows break, without a search. */
  static ProfileResult findRulesWithin(
      ClusterSession session, int[] columnIndexes, long maxViolationCount, long memoryBytes) {
    List<ColumnStatistics> columns = describeColumns(session);
    RealRules rules =
        session.rowCount < 2 || session.options.maxLhs() == 0
            ? new RealRules(List.of(), 0, false)
            : new RuleFinder(
                    session,
                    GroupSampler.collectSample(session, columnIndexes, memoryBytes),
                    columns,
                    maxViolationCount)
                .findRules((_, _) -> false, candidates -> countViolations(session, candidates));
    return ProfileResult.ofRules(
        columns,
        session.rowCount,
        columnIndexes,
        session.options.keysOnly(),
        session.options.nullsDistinct(),
        rules);
  }

  /** Returns the figures of every table column, which are 0 before the table is encoded. */
  public static List<ColumnStatistics> describeColumns(ClusterSession session) {
    List<ColumnStatistics> columns = new ArrayList<>();
    Encoding encoding = session.table.findEncoding();
    List<ColumnShape> shapes = session.snapshot.columnShapes();
    for (TableColumn column : session.snapshot.schema().columns()) {
      Encoding.Column encoded = encoding == null ? null : encoding.columns().get(columns.size());
      long nullCount = encoded == null ? 0 : encoded.nullCount();
      columns.add(
          new ColumnStatistics(
              column.name(),
              nullCount,
              encoded == null
                  ? 0
                  : (double) encoded.valueBytes() / Math.max(1, session.rowCount - nullCount),
              encoded == null ? 0 : encoded.maxValueBytes(),
              shapes.isEmpty() ? ColumnShape.UNKNOWN : shapes.get(columns.size())));
    }
    return columns;
  }

  private static List<List<Tally>> countViolations(
      ClusterSession session, List<Candidate> candidates) {
    return RuleCounter.create(session, candidates, COUNTER_MEMORY_BYTES)
        .countViolations(candidates, 0);
  }
}
