package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.Contract;
import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobOptions;
import dev.keymine.api.ListingOptions;
import dev.keymine.api.PartialReason;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleSettings;
import dev.keymine.api.RuleTask;
import dev.keymine.api.result.Explanation;
import dev.keymine.api.result.RuleReport;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.engine.job.RuleOutcome;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.ReferenceCsv;
import dev.keymine.testing.reference.ReferenceRules;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs random rule jobs on a snapshot, and compares them with a direct grouping of its files. */
final class RuleOracle {
  private final SplittableRandom random;
  private final Runner runner;
  private final int columnCount;
  private final List<TableRow> rows = new ArrayList<>();
  private final List<String> columnNames;
  private final Map<String, Predicate<TableRow>> conditions = new HashMap<>();
  private boolean nullsDistinct;

  /** Runs one job, whose listed rows go to {@code rowOutput}. */
  interface Runner {
    RuleOutcome runJob(JobOptions options, ByteArrayOutputStream rowOutput);
  }

  /** The values have one character for each byte. */
  private record TableRow(String shard, long number, List<String> values) {}

  private record ListedRow(long group, boolean keep, TableRow row) {}

  RuleOracle(SplittableRandom random, Snapshot snapshot, Runner runner) throws IOException {
    this.random = random;
    this.runner = runner;
    columnNames = snapshot.schema().listNames();
    columnCount = snapshot.schema().columns().size();
    for (Shard shard :
        snapshot.shards().stream().sorted(Comparator.comparing(Shard::id)).toList()) {
      long number = 0;
      for (List<String> values :
          ReferenceCsv.readAllRows(List.of(Path.of(shard.locations().getFirst().path())))) {
        rows.add(new TableRow(shard.id(), ++number, values));
      }
    }
  }

  void checkAllKinds() throws IOException {
    nullsDistinct = random.nextInt(3) == 0;
    checkContract();
    checkViolations();
    checkApproximateSearch();
  }

  private void checkContract() {
    List<Rule> rules =
        Stream.generate(() -> drawRule(drawItem())).limit(random.nextInt(1, 9)).toList();
    Rule notNull = drawRule(new Item(List.of(random.nextInt(columnCount)), Item.ROW_IDENTITY));
    RuleReport.Check report =
        (RuleReport.Check)
            runJob(
                -1,
                false,
                RuleTask.ofContract(
                    new Contract(
                        0,
                        List.of(),
                        rules,
                        RuleSettings.DEFAULT,
                        List.of(notNull),
                        null,
                        List.of())));
    assertThat(report.notNull().getFirst().explanation().removalRowCount())
        .isEqualTo(listNullRows(notNull).size());
    assertThat(
            report.notNull().getFirst().explanation().witness().stream()
                .map(RuleOracle::toTableRow))
        .hasSize(report.notNull().getFirst().hasPassed() ? 0 : 1)
        .isSubsetOf(listNullRows(notNull));
    for (int i = 0; i < rules.size(); i++) {
      Rule rule = rules.get(i);
      RuleReport.RuleCheck check = report.rules().get(i);
      long removalCount = countRemovals(rows, rule);
      assertThat(check.explanation().removalRowCount()).as("%s", rule).isEqualTo(removalCount);
      assertThat(check.explanation().rowCount())
          .isEqualTo(createReference(rows, rule.settings()).rows().size());
      assertThat(check.explanation().violatingGroupCount())
          .isEqualTo(listViolatingGroups(rule).size());
      assertThat(check.hasPassed())
          .isEqualTo(removalCount <= Long.parseLong(rule.maxViolations().text()));
      List<TableRow> witness =
          check.explanation().witness().stream().map(RuleOracle::toTableRow).toList();
      assertThat(witness)
          .hasSize(check.hasPassed() ? 0 : 2)
          .doesNotHaveDuplicates()
          .isSubsetOf(rows);
      assertThat(countRemovals(witness, rule)).isEqualTo(check.hasPassed() ? 0 : 1);
    }
  }

  private void checkViolations() throws IOException {
    Rule rule = drawRule(drawItem());
    boolean listsNulls = rule.rhs() == null && random.nextInt(4) == 0;
    int keepColumn = random.nextInt(columnCount);
    boolean descending = random.nextBoolean();
    Comparator<String> valueOrder =
        listsNulls || random.nextBoolean() ? null : findValueOrder(keepColumn);
    Comparator<TableRow> keepOrder =
        valueOrder == null
            ? null
            : Comparator.comparing(
                row -> row.values.get(keepColumn),
                Comparator.nullsLast(descending ? valueOrder.reversed() : valueOrder));
    ListingOptions listing =
        new ListingOptions(
            false,
            listsNulls,
            random.nextBoolean(),
            EngineScenario.chooseElement(random, 0, 0, 0, 1, 7, 100),
            keepOrder == null
                ? null
                : RandomTable.getColumnName(keepColumn) + (descending ? " desc" : ""));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    runner.runJob(createOptions(-1, false, new RuleTask(null, rule, null, listing)), output);

    List<List<ListedRow>> groups = new ArrayList<>();
    for (List<TableRow> group :
        listsNulls ? List.of(listNullRows(rule)) : listViolatingGroups(rule)) {
      Set<TableRow> kept =
          new HashSet<>(listsNulls ? List.of() : selectKeptRows(group, rule, keepOrder));
      groups.add(
          group.stream()
              .map(row -> new ListedRow(0, kept.contains(row), row))
              .filter(row -> !(row.keep && listing.minorityOnly()))
              .toList());
    }
    groups.removeIf(List::isEmpty);
    groups.sort(
        Comparator.comparing(
            group -> group.getFirst().row,
            Comparator.comparing(TableRow::shard).thenComparingLong(TableRow::number)));
    List<ListedRow> expected = new ArrayList<>();
    for (int i = 0; i < groups.size(); i++) {
      for (ListedRow row : groups.get(i)) {
        expected.add(new ListedRow(i + 1L, row.keep, row.row));
      }
    }
    ViolationFile file = new ViolationFile(new ByteArrayInputStream(output.toByteArray()));
    List<ListedRow> listed = new ArrayList<>();
    while (listed.size() < file.getHeader().rowCount()) {
      ViolationFile.Row row = file.readRow();
      listed.add(
          new ListedRow(
              row.group(),
              row.keep(),
              new TableRow(
                  row.shard(),
                  row.row(),
                  toByteCharacters(ViolationFile.formatValues(file.getTypes(), row.values())))));
    }
    assertThat(listed)
        .as("%s, %s", rule, listing)
        .isEqualTo(
            expected.stream()
                .limit(listing.rowLimit() == 0 ? rows.size() : listing.rowLimit())
                .toList());
    assertThat(file.getHeader().unlistedRowCount()).isEqualTo(expected.size() - listed.size());
    assertThat(file.getHeader().removalRowCount())
        .isEqualTo(expected.stream().filter(row -> !row.keep).count());
  }

  /** Returns the order of a column of integers, or else that of its bytes. */
  private Comparator<String> findValueOrder(int column) {
    return hasIntegers(column) ? Comparator.comparing(BigInteger::new) : Comparator.naturalOrder();
  }

  private boolean hasIntegers(int column) {
    return rows.stream()
        .map(row -> row.values.get(column))
        .allMatch(value -> value == null || value.matches("-?\\d{1,100}"));
  }

  private void checkApproximateSearch() {
    int limit = EngineScenario.chooseElement(random, 0, 1, 1, 2, 5, 20);
    int maxLhs = random.nextInt(4);
    boolean keysOnly = random.nextInt(6) == 0;
    List<RuleReport.ApproximateItem> expected = new ArrayList<>();
    createReference(rows, RuleSettings.DEFAULT)
        .findApproximateItems(columnCount, maxLhs, limit)
        .forEach((item, count) -> {
          if (item.isKey() || !keysOnly) {
            expected.add(
                new RuleReport.ApproximateItem(toRule(item).lhs(), toRule(item).rhs(), count));
          }
        });
    RuleReport.Approximate report =
        (RuleReport.Approximate)
            runJob(maxLhs, keysOnly, RuleTask.ofMaxError(new ErrorLimit("" + limit)));
    assertThat(report.items())
        .as("limit=%d, maxLhs=%d", limit, maxLhs)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private RuleReport runJob(int maxLhs, boolean keysOnly, RuleTask task) {
    RuleOutcome outcome =
        runner.runJob(createOptions(maxLhs, keysOnly, task), new ByteArrayOutputStream());
    assertThat(outcome.partialReason())
        .isEqualTo(task.maxError() != null && maxLhs < columnCount ? PartialReason.MAX_LHS : null);
    return outcome.report();
  }

  private JobOptions createOptions(int maxLhs, boolean keysOnly, RuleTask task) {
    Map<String, String> columnTypes = new HashMap<>();
    IntStream.range(0, columnCount)
        .filter(column -> !hasIntegers(column))
        .forEach(column -> columnTypes.put(columnNames.get(column), "text"));
    return new JobOptions(
            maxLhs,
            0,
            List.of(),
            List.of(),
            keysOnly,
            nullsDistinct,
            JobOptions.Priority.NORMAL,
            random.nextInt(4))
        .withColumnTypes(columnTypes)
        .withTask(task);
  }

  private Item drawItem() {
    int rhs = random.nextInt(3) == 0 ? Item.ROW_IDENTITY : random.nextInt(columnCount);
    List<Integer> lhs =
        IntStream.range(0, columnCount)
            .filter(column -> column != rhs && random.nextInt(4) == 0)
            .boxed()
            .toList();
    return lhs.isEmpty() && rhs == Item.ROW_IDENTITY ? drawItem() : new Item(lhs, rhs);
  }

  private static Rule toRule(Item item) {
    return new Rule(
        item.lhs().stream().map(RandomTable::getColumnName).toList(),
        item.isKey() ? null : RandomTable.getColumnName(item.rhs()));
  }

  private Rule drawRule(Item item) {
    RuleSettings.NullMode nulls =
        random.nextBoolean() ? null : RuleSettings.NullMode.values()[random.nextInt(3)];
    return new Rule(
        toRule(item).lhs(),
        toRule(item).rhs(),
        new ErrorLimit("" + random.nextInt(3)),
        new RuleSettings(
            null,
            RuleSettings.Severity.FAIL,
            nulls,
            random.nextInt(3) == 0 ? drawCondition() : null));
  }

  private String drawCondition() {
    int column = random.nextInt(columnCount);
    String literal =
        rows.isEmpty() ? null : rows.get(random.nextInt(rows.size())).values.get(column);
    boolean comparesValue = literal != null && literal.matches("\\w{1,20}");
    boolean negated = random.nextBoolean();
    String where =
        RandomTable.getColumnName(column)
            + (comparesValue
                ? (negated ? " <> '" : " = '") + literal + "'"
                : negated ? " is not null" : " is null");
    conditions.put(
        where,
        row -> {
          String value = row.values.get(column);
          return comparesValue
              ? value != null && value.equals(literal) != negated
              : (value == null) != negated;
        });
    return where;
  }

  /** Returns the reference on those of {@code someRows} that the settings select. */
  private ReferenceRules<TableRow> createReference(List<TableRow> someRows, RuleSettings settings) {
    return new ReferenceRules<>(
        settings.where() == null
            ? someRows
            : someRows.stream().filter(conditions.get(settings.where())).toList(),
        TableRow::values,
        Objects.requireNonNullElse(
            settings.nulls(),
            nullsDistinct ? RuleSettings.NullMode.DISTINCT : RuleSettings.NullMode.EQUAL));
  }

  private Item toItem(Rule rule) {
    return new Item(
        rule.lhs().stream().map(columnNames::indexOf).toList(),
        rule.rhs() == null ? Item.ROW_IDENTITY : columnNames.indexOf(rule.rhs()));
  }

  private List<TableRow> listNullRows(Rule rule) {
    List<Integer> columns = toItem(rule).lhs();
    return createReference(rows, rule.settings()).rows().stream()
        .filter(row -> columns.stream().anyMatch(column -> row.values.get(column) == null))
        .toList();
  }

  private List<List<TableRow>> listViolatingGroups(Rule rule) {
    return createReference(rows, rule.settings()).listViolatingGroups(toItem(rule));
  }

  private long countRemovals(List<TableRow> someRows, Rule rule) {
    return createReference(someRows, rule.settings()).countRemovals(toItem(rule));
  }

  /** {@code keepOrder} is null to keep the most rows. */
  private List<TableRow> selectKeptRows(
      List<TableRow> group, Rule rule, Comparator<TableRow> keepOrder) {
    ReferenceRules<TableRow> reference = createReference(group, rule.settings());
    return keepOrder == null
        ? reference.selectKeptRows(group, toItem(rule))
        : reference.selectKeptRows(group, toItem(rule), Collections.min(group, keepOrder));
  }

  private static TableRow toTableRow(Explanation.Row row) {
    return new TableRow(row.shard(), row.row(), toByteCharacters(row.values().values()));
  }

  private static List<String> toByteCharacters(Collection<String> values) {
    return values.stream().map(ExplainPropertyTest::toByteCharacters).toList();
  }
}
