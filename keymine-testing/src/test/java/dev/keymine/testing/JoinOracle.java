package dev.keymine.testing;

import static dev.keymine.testing.EngineScenario.chooseElement;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.Contract;
import dev.keymine.api.ErrorLimit;
import dev.keymine.api.JobOptions;
import dev.keymine.api.ListingOptions;
import dev.keymine.api.Rule;
import dev.keymine.api.RuleSettings;
import dev.keymine.api.RuleTask;
import dev.keymine.api.join.ForeignKeySearch;
import dev.keymine.api.join.JobSnapshots;
import dev.keymine.api.join.TableReference;
import dev.keymine.api.result.Explanation;
import dev.keymine.api.result.ForeignKeyReport;
import dev.keymine.api.result.JoinReport;
import dev.keymine.api.result.RuleReport;
import dev.keymine.api.result.ViolationFile;
import dev.keymine.engine.job.RuleOutcome;
import dev.keymine.storage.spi.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Draws two tables with common, skewed and NULL values, and compares their join jobs with brute
 * force.
 */
final class JoinOracle {
  private static final List<String> TABLE_NAMES = List.of("left", "right");
  private static final List<String> COLUMN_NAMES = List.of("a", "b", "c", "d");

  /** Values that a comparison as numbers, or of concatenated columns, would conflate. */
  private static final List<String> CONFUSABLE_VALUES =
      List.of("1", "", "11", "01", "1.0", "?1", "a,b", "\u00e9", "x".repeat(200));

  private final SplittableRandom random;
  private final Map<String, List<Row>> rowsByTable = new HashMap<>();
  private final JobSnapshots snapshots;

  interface Runner {
    RuleOutcome runJob(JobSnapshots snapshots, JobOptions options, ByteArrayOutputStream rowOutput);
  }

  private record Row(int shardIndex, long rowNumber, List<String> values) {
    /** Returns null if a value is NULL. */
    List<String> selectValues(List<String> columns) {
      List<String> selected =
          columns.stream().map(name -> values.get(COLUMN_NAMES.indexOf(name))).toList();
      return selected.stream().anyMatch(Objects::isNull) ? null : selected;
    }
  }

  /** {@code createSnapshot} is given the name and the files of each table. */
  JoinOracle(
      SplittableRandom random,
      Path directory,
      BiFunction<String, List<String>, Snapshot> createSnapshot)
      throws IOException {
    this.random = random;
    List<Snapshot> created = new ArrayList<>();
    for (String name : TABLE_NAMES) {
      int shardCount = random.nextInt(1, 6);
      ShardTexts texts = new ShardTexts(COLUMN_NAMES, shardCount);
      rowsByTable.put(name, drawRows(shardCount));
      rowsByTable.get(name).forEach(row -> texts.addRow(row.shardIndex, row.values));
      List<Path> files =
          texts.writeFiles(Files.createDirectory(directory.resolve(name)), StandardCharsets.UTF_8);
      created.add(createSnapshot.apply(name, files.stream().map(Path::toString).toList()));
    }
    snapshots = new JobSnapshots(created.getFirst(), List.of(created.getLast()));
  }

  private List<Row> drawRows(int shardCount) {
    List<Supplier<String>> columns = COLUMN_NAMES.stream().map(_ -> drawColumn()).toList();
    List<Row> rows = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      int rowCount = random.nextInt(chooseElement(random, 1, 5, 100, 100, 300, 3000));
      for (int number = 1; number <= rowCount; number++) {
        rows.add(new Row(shard, number, columns.stream().map(Supplier::get).toList()));
      }
    }
    return rows;
  }

  private Supplier<String> drawColumn() {
    int valueCount = chooseElement(random, 2, 9, 40, 400);
    double nullShare = chooseElement(random, 0.0, 0.0, 0.0, 0.1, 0.95, 1.0);
    double heavyShare = chooseElement(random, 0.0, 0.3, 0.95);
    int heavyIndex = random.nextInt(3);
    return () -> {
      int index = random.nextDouble() < heavyShare ? heavyIndex : random.nextInt(valueCount);
      String value = index < CONFUSABLE_VALUES.size() ? CONFUSABLE_VALUES.get(index) : "v" + index;
      return random.nextDouble() < nullShare ? null : value;
    };
  }

  void checkAllKinds(Runner runner) throws IOException {
    checkJoin(runner);
    checkContract(runner);
    checkListing(runner);
    checkSearch(runner);
  }

  private RuleReport runTask(Runner runner, RuleTask task, ByteArrayOutputStream rowOutput) {
    JobOptions options =
        new JobOptions(
            -1,
            0,
            List.of(),
            List.of(),
            false,
            false,
            JobOptions.Priority.NORMAL,
            random.nextInt(5));
    return runner.runJob(snapshots, options.withTask(task), rowOutput).report();
  }

  private List<String> drawColumns(int count) {
    return random
        .ints(0, COLUMN_NAMES.size())
        .distinct()
        .limit(count)
        .mapToObj(COLUMN_NAMES::get)
        .toList();
  }

  private Rule drawRule(boolean hasCondition) {
    int count = chooseElement(random, 1, 1, 2, 3);
    String table = chooseElement(random, "left", "right", "right");
    return new Rule(
        drawColumns(count),
        null,
        ErrorLimit.ZERO,
        new RuleSettings(
            null, RuleSettings.Severity.FAIL, null, hasCondition ? "d is not null" : null),
        new TableReference(table, table, drawColumns(count)));
  }

  private Map<List<String>, Long> countValues(String table, List<String> columns) {
    return rowsByTable.get(table).stream()
        .map(row -> row.selectValues(columns))
        .filter(Objects::nonNull)
        .collect(Collectors.groupingBy(values -> values, Collectors.counting()));
  }

  private List<Row> listOrphans(Rule rule) {
    Set<List<String>> known =
        countValues(rule.references().table(), rule.references().columns()).keySet();
    return rowsByTable.get("left").stream()
        .filter(row -> rule.settings().where() == null || row.values.getLast() != null)
        .filter(row ->
            row.selectValues(rule.lhs()) != null && !known.contains(row.selectValues(rule.lhs())))
        .toList();
  }

  private void checkJoin(Runner runner) {
    Rule rule = drawRule(false);
    JoinReport report =
        (JoinReport) runTask(runner, RuleTask.ofJoin(rule), new ByteArrayOutputStream());
    Map<List<String>, Long> left = countValues("left", rule.lhs());
    Map<List<String>, Long> right =
        countValues(rule.references().table(), rule.references().columns());
    checkSide(report.left(), "left", left, right);
    checkSide(report.right(), rule.references().table(), right, left);
    Map<List<String>, Long> products =
        left.keySet().stream()
            .filter(right::containsKey)
            .collect(Collectors.toMap(value -> value, value -> left.get(value) * right.get(value)));
    assertThat(report.resultRowCount()).isEqualTo(sumCounts(products.values().stream()));
    checkHeaviest(report.heaviestValues(), products);
  }

  private void checkSide(
      JoinReport.Side side,
      String table,
      Map<List<String>, Long> own,
      Map<List<String>, Long> other) {
    Map<List<String>, Long> orphans = new HashMap<>(own);
    orphans.keySet().removeAll(other.keySet());
    long rowCount = rowsByTable.get(table).size();
    long valueRowCount = sumCounts(own.values().stream());
    long orphanCount = sumCounts(orphans.values().stream());
    assertThat(side)
        .isEqualTo(
            new JoinReport.Side(
                table,
                side.columns(),
                rowCount,
                valueRowCount - orphanCount,
                orphanCount,
                rowCount - valueRowCount,
                own.size() - orphans.size(),
                orphans.size(),
                own.keySet().stream()
                    .mapToLong(value -> other.getOrDefault(value, 0L))
                    .max()
                    .orElse(0),
                side.heaviestOrphans()));
    checkHeaviest(side.heaviestOrphans(), orphans);
  }

  private static void checkHeaviest(
      List<JoinReport.Value> values, Map<List<String>, Long> weights) {
    assertThat(values.stream().map(JoinReport.Value::values).distinct().map(weights::get))
        .containsExactlyElementsOf(
            weights.values().stream().sorted(Comparator.reverseOrder()).limit(10).toList());
    for (JoinReport.Value value : values) {
      assertThat(Math.max(1, value.leftRowCount()) * Math.max(1, value.rightRowCount()))
          .isEqualTo(weights.get(value.values()));
    }
  }

  private static long sumCounts(Stream<Long> counts) {
    return counts.mapToLong(Long::longValue).sum();
  }

  private void checkContract(Runner runner) {
    List<Rule> foreignKeys =
        Stream.generate(() -> drawRule(random.nextBoolean())).limit(random.nextInt(1, 4)).toList();
    // With a key, the job also encodes the table.
    List<Rule> keys = random.nextBoolean() ? List.of(new Rule(drawColumns(2), null)) : List.of();
    Contract contract =
        new Contract(0, List.of(), keys, RuleSettings.DEFAULT, List.of(), null, foreignKeys);
    RuleReport.Check report =
        (RuleReport.Check)
            runTask(runner, RuleTask.ofContract(contract), new ByteArrayOutputStream());
    for (int i = 0; i < foreignKeys.size(); i++) {
      Rule rule = foreignKeys.get(i);
      List<Row> orphans = listOrphans(rule);
      Explanation found = report.rules().get(keys.size() + i).explanation();
      assertThat(found.removalRowCount()).isEqualTo(orphans.size());
      assertThat(found.violatingGroupCount())
          .isEqualTo(orphans.stream().map(row -> row.selectValues(rule.lhs())).distinct().count());
      assertThat(
              found.witness().stream()
                  .map(row ->
                      createRow(row.shard(), row.row(), new ArrayList<>(row.values().values()))))
          .hasSize(Math.min(1, orphans.size()))
          .isSubsetOf(orphans);
    }
  }

  private static Row createRow(String shardId, long rowNumber, List<String> values) {
    return new Row(Integer.parseInt(shardId.replaceAll(".*shard-|\\.csv", "")), rowNumber, values);
  }

  private void checkListing(Runner runner) throws IOException {
    Rule rule = drawRule(random.nextBoolean());
    ListingOptions listing =
        new ListingOptions(
            true, false, random.nextBoolean(), chooseElement(random, 0, 0, 1, 20), null);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    runTask(runner, new RuleTask(null, rule, null, listing), output);
    ViolationFile file = new ViolationFile(new ByteArrayInputStream(output.toByteArray()));
    List<Row> orphans = listOrphans(rule);
    assertThat(file.getHeader().removalRowCount()).isEqualTo(orphans.size());
    assertThat(file.getHeader().rowCount()).isEqualTo(listing.applyLimit(orphans.size()));
    for (Row expected : orphans.subList(0, (int) file.getHeader().rowCount())) {
      ViolationFile.Row row = file.readRow();
      assertThat(
              createRow(
                  row.shard(),
                  row.row(),
                  ViolationFile.formatValues(file.getTypes(), row.values())))
          .isEqualTo(expected);
      assertThat(row.group()).isEqualTo(1);
      assertThat(row.keep()).isFalse();
    }
  }

  private void checkSearch(Runner runner) {
    ErrorLimit maxError = new ErrorLimit(chooseElement(random, "0", "3", "10%", "60%"));
    ForeignKeySearch.Key key = new ForeignKeySearch.Key("right", drawColumns(random.nextInt(2, 4)));
    List<List<Object>> expected =
        new ArrayList<>(listInclusions(key.table(), key.columns(), maxError));
    for (String table : TABLE_NAMES) {
      COLUMN_NAMES.forEach(
          column -> expected.addAll(listInclusions(table, List.of(column), maxError)));
    }
    ForeignKeySearch search =
        new ForeignKeySearch(
            List.of(new ForeignKeySearch.Table("right", "right")), List.of(key), false);
    ForeignKeyReport report =
        (ForeignKeyReport)
            runTask(runner, RuleTask.ofInclusions(search, maxError), new ByteArrayOutputStream());
    assertThat(
            report.items().stream()
                .map(item ->
                    List.<Object>of(
                        item.table(),
                        item.columns(),
                        item.referencedTable(),
                        item.referencedColumns(),
                        item.checkedRowCount(),
                        item.orphanRowCount(),
                        item.matchedValueCount(),
                        item.referencedValueCount())))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private List<List<Object>> listInclusions(
      String referencedTable, List<String> referencedColumns, ErrorLimit maxError) {
    Set<List<String>> known = countValues(referencedTable, referencedColumns).keySet();
    List<List<Object>> inclusions = new ArrayList<>();
    for (String table : TABLE_NAMES) {
      for (List<String> columns : listTuples(referencedColumns.size())) {
        Map<List<String>, Long> counts = countValues(table, columns);
        long checkedCount = sumCounts(counts.values().stream());
        counts.keySet().retainAll(known);
        long orphanCount = checkedCount - sumCounts(counts.values().stream());
        if (!counts.isEmpty()
            && orphanCount <= maxError.resolveRowCount(checkedCount)
            && !(table.equals(referencedTable) && columns.equals(referencedColumns))) {
          inclusions.add(
              List.of(
                  table,
                  columns,
                  referencedTable,
                  referencedColumns,
                  checkedCount,
                  orphanCount,
                  (long) counts.size(),
                  (long) known.size()));
        }
      }
    }
    return inclusions;
  }

  private static List<List<String>> listTuples(int size) {
    return size == 0
        ? List.of(List.of())
        : listTuples(size - 1).stream()
            .flatMap(prefix ->
                COLUMN_NAMES.stream()
                    .filter(name -> !prefix.contains(name))
                    .map(name -> Stream.concat(prefix.stream(), Stream.of(name)).toList()))
            .toList();
  }
}
