package dev.keymine.engine.rule.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.rule.discovery.FoundRules;
import dev.keymine.engine.rule.discovery.GroupSample;
import dev.keymine.engine.rule.discovery.GroupSampler;
import dev.keymine.engine.rule.discovery.RuleFinder;
import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRules;
import dev.keymine.storage.spi.TableColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Runs a {@link RuleFinder} with the counters of rule jobs. */
public final class RuleDiscovery {
  private static final long COUNTER_MEMORY_BYTES = 16 << 20;

  /**
   * What the counts take from the seed of a search.
   *
   * @param isVerified as for {@link RuleFinder.TableAccess}
   * @param sample has all columns of the rules
   */
  public record Seed(BiPredicate<int[], Integer> isVerified, RowSample sample) {}

  private RuleDiscovery() {}

  /**
   * Runs a {@code step} of the real rules, and returns nothing if the memory for it stays
   * exhausted. The rules change no item, so the job then continues without them.
   */
  public static <T> Optional<T> runUnlessMemoryExhausted(ClusterSession session, Supplier<T> step) {
    try {
      return Optional.of(step.get());
    } catch (KeymineException | OutOfMemoryError e) {
      if (KeymineException.from(e).getCode() != ErrorCode.MEMORY_EXHAUSTED) {
        throw e;
      }
      session.log.logMessage("continues without real rules: " + e.getMessage());
      return Optional.empty();
    }
  }

  /** Returns the rules that {@code sample} suggests. Only their counts wait for {@code seed}. */
  public static FoundRules findRules(
      ClusterSession session, GroupSample sample, long memoryBytes, Supplier<Seed> seed) {
    return runFinder(
        session,
        sample,
        memoryBytes,
        Long.MAX_VALUE,
        (lhs, rhs) -> seed.get().isVerified.test(lhs, rhs),
        _ -> new RuleCounter(session, seed.get().sample));
  }

  /** Returns the rules that at most {@code maxViolationCount} rows break, without a search. */
  static ProfileResult findRulesWithin(
      ClusterSession session, int[] columnIndexes, long maxViolationCount, long memoryBytes) {
    List<ColumnStatistics> columns = describeColumns(session);
    RealRules rules =
        session.rowCount < 2 || session.options.maxLhs() == 0
            ? new RealRules(List.of(), 0, false)
            : runFinder(
                    session,
                    GroupSampler.collectSample(session, columnIndexes, memoryBytes),
                    memoryBytes,
                    maxViolationCount,
                    (_, _) -> false,
                    candidates -> RuleCounter.create(session, candidates, COUNTER_MEMORY_BYTES))
                .rules();
    return ProfileResult.ofRules(
        columns,
        session.rowCount,
        columnIndexes,
        session.options.keysOnly(),
        session.options.nullsDistinct(),
        rules);
  }

  private static FoundRules runFinder(
      ClusterSession session,
      GroupSample sample,
      long memoryBytes,
      long maxViolationCount,
      BiPredicate<int[], Integer> isVerified,
      Function<List<Candidate>, RuleCounter> createCounter) {
    RuleFinder.TableAccess table =
        new RuleFinder.TableAccess(
            isVerified,
            candidates -> createCounter.apply(candidates).countViolations(candidates, 0),
            (lhs, groups) ->
                GroupSampler.collectGroups(
                    session, sample.listTableIndexes(), memoryBytes, lhs, groups));
    List<ColumnStatistics> columns =
        IdSpacings.measureMissingSpacings(
            session, sample, describeColumns(session, shape -> shape));
    return new RuleFinder(session, sample, columns, maxViolationCount, table).findRules();
  }

  /** Returns the figures of every table column, which are 0 before the table is encoded. */
  public static List<ColumnStatistics> describeColumns(ClusterSession session) {
    // No result stores the origin.
    return describeColumns(session, shape -> shape.withOrigin(ColumnShape.Origin.UNKNOWN));
  }

  private static List<ColumnStatistics> describeColumns(
      ClusterSession session, UnaryOperator<ColumnShape> mapShape) {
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
              shapes.isEmpty() ? ColumnShape.UNKNOWN : mapShape.apply(shapes.get(columns.size()))));
    }
    return columns;
  }
}
