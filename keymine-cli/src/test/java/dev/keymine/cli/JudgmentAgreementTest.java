package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.lattice.RealRule;
import dev.keymine.report.diff.ResultDiff;
import dev.keymine.report.file.ResultFile;
import dev.keymine.report.model.ResultItem;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.Decomposition;
import dev.keymine.report.rank.Summary;
import dev.keymine.report.rank.TableRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The summary, {@code diff} and every export must agree on which items are real. */
class JudgmentAgreementTest {
  private static final int SEED_COUNT = 60;
  private static final int MAX_LISTED_COUNT = 10_000;
  private static final String KEY_RHS = "";
  private static final String PRIMARY_KEY = "ADD PRIMARY KEY \\((.*)\\)";
  private static final String CONTRACT_DEPENDENCY =
      "\\{lhs: \\[(.*)], rhs: \\[(.*)],.* violation_count: 0}";

  @TempDir Path directory;

  /** A dependency, or a key if {@code rhs} is {@link #KEY_RHS}. */
  private record Rule(Set<String> lhs, String rhs) {}

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void agreesOnRandomTables(int seed) throws IOException {
    List<String> lines = RandomEntityTable.generateLines(seed);
    Path result = saveProfile("table", lines, "--nulls", seed % 4 == 0 ? "distinct" : "equal");
    Path violating =
        saveProfile("violating", createViolatingTable(lines.getFirst()), "--nulls", "equal");
    try (ResultReader reader = ResultFile.open(result);
        ResultReader violatingReader = ResultFile.open(violating)) {
      ResultDiff.Change lost =
          ResultDiff.compare(reader, violatingReader, MAX_LISTED_COUNT, false).lost();
      assertThat(lost.items()).hasSize((int) (lost.keyCount() + lost.dependencyCount()));
      Set<Rule> realRules =
          lost.items().stream()
              .filter(item -> !isAccidentalUniqueColumn(reader, item))
              .map(item ->
                  new Rule(Set.copyOf(item.lhs()), item.rhs() == null ? KEY_RHS : item.rhs()))
              .collect(Collectors.toSet());
      Summary summary = Summary.create(reader, Summary.MAX_TOP);
      assertSummaryAgrees(summary, realRules);
      assertKeyExportsAgree(result, summary, realRules);
      assertContractAgrees(showResult(result, "contract", Summary.MAX_TOP), summary, realRules);
      assertDecompositionAgrees(reader);
    }
  }

  @Test
  void reportsALostKeyBesideAColumnThatIsUniqueByChance() throws IOException {
    List<String> lines = createDailyTable();
    Path before = saveProfile("before", lines);
    assertThat(showResult(before, "sql", 0))
        .contains("ADD PRIMARY KEY (\"day\");")
        .doesNotContain("No PRIMARY KEY");
    lines.add(LocalDate.ofEpochDay(0) + ",7");
    assertThat(listLostItems(before, saveProfile("after", lines))).containsExactly("key (day)");
  }

  @Test
  void reportsALostUniqueColumnThatSeemsAccidental() throws IOException {
    List<String> lines = createTable("id,title", 2_000, row -> row + ",note " + row * 7919 + " x");
    Path before = saveProfile("before", lines);
    assertThat(showResult(before, "sql", 0)).contains("chance explains it: title\n");
    lines.add("2000,note 0 x");
    assertThat(listLostItems(before, saveProfile("after", lines))).containsExactly("key (title)");
  }

  @Test
  void reportsALostSecondKey() throws IOException {
    List<String> lines =
        createTable("customer_id,email", 12_000, row -> row + ",u" + row + "@example.com");
    Path before = saveProfile("before", lines);
    lines.add("12000,u0@example.com");
    assertThat(listLostItems(before, saveProfile("after", lines))).containsExactly("key (email)");
  }

  @Test
  void choosesNoPrimaryKeyThatANullableRealKeyExplains() throws IOException {
    Path result =
        saveProfile(
            "table",
            createTable(
                "order_id,line,order_total,order_date",
                12_000,
                row -> {
                  SplittableRandom order = new SplittableRandom(row / 4);
                  return "%s,%d,%d.25,%s"
                      .formatted(
                          row < 4 ? "" : row / 4,
                          row % 4,
                          order.nextInt(1_000_000),
                          LocalDate.ofEpochDay(order.nextInt(365)));
                }));
    assertThat(showResult(result, "sql", 0))
        .contains("ADD UNIQUE NULLS NOT DISTINCT (\"order_id\", \"line\");")
        .doesNotContain("ADD PRIMARY KEY")
        .contains("chance explains it: line, order_total, order_date\n");
  }

  @Test
  void doesNotLetAMeasureStandForANullableIdentifier() throws IOException {
    Path result =
        saveProfile(
            "table",
            createTable(
                "order_id,line,order_total",
                12_000,
                row ->
                    "%s,%d,%d.25"
                        .formatted(
                            row < 4 ? "" : row / 4,
                            row % 4,
                            new SplittableRandom(row / 4).nextLong(1L << 40))));
    assertThat(showResult(result, "sql", 0))
        .contains("ADD UNIQUE NULLS NOT DISTINCT (\"order_id\", \"line\");")
        .contains("chance explains it: line, order_total\n")
        .doesNotContain("ADD PRIMARY KEY");
  }

  @Test
  void enforcesALookupAndWhatItsMeasureDetermines() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<String> lines =
        createTable(
            "product,region,tier,unit_price",
            20_000,
            _ -> {
              int pair = random.nextInt(480);
              int price = new SplittableRandom(pair).nextInt(1, 60);
              return "p%d,r%d,t%d,%d.99".formatted(pair / 12, pair % 12, price / 15, price);
            });
    assertThat(showResult(saveProfile("table", lines), "contract", 0))
        .contains(
            "{lhs: [\"product\", \"region\"], rhs: [\"unit_price\"], violation_count: 0}",
            "{lhs: [\"unit_price\"], rhs: [\"tier\"], violation_count: 0}");
  }

  @Test
  void writesMoreThanAThousandDependenciesToAContract() throws IOException {
    int groupCount = 40;
    int attributeCount = 30;
    String header =
        Stream.concat(
                IntStream.range(0, groupCount).mapToObj(index -> "g" + index),
                IntStream.range(0, attributeCount).mapToObj(index -> "a" + index))
            .collect(Collectors.joining(","));
    SplittableRandom random = new SplittableRandom(1);
    // Each column g refines one entity, which determines every column a.
    List<String> lines =
        createTable(
            header,
            6000,
            row ->
                Stream.concat(
                        IntStream.range(0, groupCount)
                            .mapToObj(_ -> "v" + (row % 200 * 2 + random.nextInt(2))),
                        new SplittableRandom(row % 200)
                            .ints(attributeCount, 0, 5)
                            .mapToObj(value -> "v" + value))
                    .collect(Collectors.joining(",")));
    Path result = saveProfile("table", lines, "--max-lhs", 1);
    String contract = runCommand("result", "show", result, "--format", "contract").output();
    assertThat(parseDependencies(contract, CONTRACT_DEPENDENCY))
        .hasSize(groupCount * attributeCount);
  }

  private static void assertSummaryAgrees(Summary summary, Set<Rule> realRules) {
    assertThat(summary.keys()).hasSize((int) summary.keyCount());
    assertThat(listRealKeys(summary).map(key -> new Rule(Set.copyOf(key.columns()), KEY_RHS)))
        .containsExactlyInAnyOrderElementsOf(
            realRules.stream().filter(rule -> rule.rhs.equals(KEY_RHS)).toList());
    for (Summary.DependencyGroup group : summary.dependencies()) {
      assertThat(Stream.concat(group.rhs().stream(), group.otherRhs().stream()))
          .as("%s", group)
          .allMatch(rhs ->
              realRules.contains(new Rule(Set.copyOf(group.lhs()), rhs)) != group.accidental());
    }
  }

  private static void assertKeyExportsAgree(Path result, Summary summary, Set<Rule> realRules) {
    Set<Set<String>> realKeys =
        Stream.concat(
                realRules.stream().filter(rule -> rule.rhs.equals(KEY_RHS)).map(Rule::lhs),
                listHoldingRules(summary).filter(rule -> rule.rhs.equals(KEY_RHS)).map(Rule::lhs))
            .collect(Collectors.toSet());
    Map.of(
            "sql", "ADD (?:PRIMARY KEY|UNIQUE)[A-Z ]*\\((.*)\\)",
            "dbt", "(?:      - name: |combination_of_columns: \\[)([^]\n]*)")
        .forEach((format, pattern) ->
            assertThat(parseKeys(showResult(result, format, Summary.MAX_TOP), pattern))
                .as("format=%s", format)
                .containsExactlyInAnyOrderElementsOf(realKeys));
    List<Set<String>> primaryKeys =
        listRealKeys(summary)
            .filter(key -> key.nullableColumns().isEmpty())
            .map(key -> Set.copyOf(key.columns()))
            .limit(1)
            .toList();
    for (String format : List.of("sql", "snowflake", "databricks")) {
      for (int top : List.of(0, 1)) {
        assertThat(parseKeys(showResult(result, format, top), PRIMARY_KEY))
            .as("format=%s top=%d", format, top)
            .isEqualTo(primaryKeys);
      }
    }
    assertThat(parseKeys(showResult(result, "decomposition", 0), "_main\" " + PRIMARY_KEY))
        .isSubsetOf(primaryKeys);
  }

  private static void assertContractAgrees(String contract, Summary summary, Set<Rule> realRules) {
    List<Rule> enforced = new ArrayList<>(parseDependencies(contract, CONTRACT_DEPENDENCY));
    parseKeys(contract, "\\{columns: \\[(.*)],.* violation_count: 0}")
        .forEach(key -> enforced.add(new Rule(key, KEY_RHS)));
    assertThat(enforced).containsExactlyInAnyOrderElementsOf(listHoldingRules(summary).toList());
    // Only a rule that skips NULLs is no minimal item of the result.
    assertThat(realRules)
        .containsAll(
            summary.rules().stream()
                .filter(rule -> rule.violationCount() == 0 && !rule.skipsNulls())
                .map(JudgmentAgreementTest::toRule)
                .toList());
    List<Rule> allRules = summary.rules().stream().map(JudgmentAgreementTest::toRule).toList();
    assertThat(realRules)
        .as(contract)
        .allMatch(rule -> computeClosure(rule.lhs, allRules).contains(rule.rhs));
  }

  private static void assertDecompositionAgrees(ResultReader reader) {
    TableRules rules = new TableRules(reader);
    List<Rule> allRules = rules.listRules().stream().map(JudgmentAgreementTest::toRule).toList();
    for (Decomposition.Table table :
        Decomposition.create(reader, rules, Summary.MAX_TOP, Decomposition.Choices.NONE).tables()) {
      assertThat(computeClosure(getNames(reader, table.keyColumns()), allRules))
          .containsAll(getNames(reader, table.columns()));
    }
  }

  private static Stream<Rule> listHoldingRules(Summary summary) {
    return summary.rules().stream()
        .filter(rule -> rule.violationCount() == 0)
        .map(JudgmentAgreementTest::toRule);
  }

  private static Rule toRule(Summary.Rule rule) {
    return new Rule(Set.copyOf(rule.lhs()), Objects.requireNonNullElse(rule.rhs(), KEY_RHS));
  }

  private static Set<String> getNames(ResultReader reader, BitSet columns) {
    return columns.stream().mapToObj(reader.getColumnNames()::get).collect(Collectors.toSet());
  }

  private static Stream<Summary.Key> listRealKeys(Summary summary) {
    return summary.keys().stream().filter(key -> !key.accidental());
  }

  private static Set<String> computeClosure(Set<String> columns, List<Rule> rules) {
    Set<String> closure = new HashSet<>(columns);
    rules.stream()
        .filter(rule -> columns.containsAll(rule.lhs))
        .forEach(rule -> closure.add(rule.rhs));
    return closure.equals(columns) ? closure : computeClosure(closure, rules);
  }

  private static List<Set<String>> parseKeys(String text, String pattern) {
    return Pattern.compile(pattern)
        .matcher(text)
        .results()
        .map(match -> parseNames(match.group(1)))
        .toList();
  }

  private static List<Rule> parseDependencies(String text, String pattern) {
    return Pattern.compile(pattern)
        .matcher(text)
        .results()
        .flatMap(match ->
            parseNames(match.group(2)).stream()
                .map(rhs -> new Rule(parseNames(match.group(1)), rhs)))
        .toList();
  }

  private static Set<String> parseNames(String names) {
    return Pattern.compile("\\w+")
        .matcher(names.toLowerCase(Locale.ROOT))
        .results()
        .map(match -> match.group())
        .collect(Collectors.toSet());
  }

  /**
   * Returns a table that violates every key and dependency: a row differs in at most one column.
   */
  private static List<String> createViolatingTable(String header) {
    int columnCount = header.split(",", -1).length;
    return createTable(
        header,
        columnCount + 2,
        row ->
            IntStream.range(0, columnCount)
                .mapToObj(column -> column == row ? "b" : "a")
                .collect(Collectors.joining(",")));
  }

  private static List<String> createDailyTable() {
    SplittableRandom random = new SplittableRandom(1);
    return createTable(
        "day,page_views", 2000, row -> LocalDate.ofEpochDay(row) + "," + random.nextInt(1 << 30));
  }

  private static List<String> createTable(
      String header, int rowCount, IntFunction<String> formatRow) {
    List<String> lines = new ArrayList<>(List.of(header));
    IntStream.range(0, rowCount).mapToObj(formatRow).forEach(lines::add);
    return lines;
  }

  private Path saveProfile(String name, List<String> lines, Object... options) throws IOException {
    Path table = Files.write(directory.resolve(name + ".csv"), lines);
    Path result = directory.resolve(name + ".kmr");
    CommandResult profile =
        runCommand(
            Stream.concat(Stream.of("profile", table, "--output", result), Stream.of(options))
                .toArray());
    assertThat(result).as(profile.error()).exists();
    return result;
  }

  /** {@code diff} reports every unique column, whatever the judgment. */
  private static boolean isAccidentalUniqueColumn(ResultReader reader, ResultItem item) {
    return item.rhs() == null
        && item.lhs().size() == 1
        && !new TableRules(reader).isRealItem(reader.findColumns(item.lhs()), RealRule.KEY);
  }

  private static List<String> listLostItems(Path before, Path after) {
    CommandResult diff = runCommand("result", "diff", before, after, "--fail-on", "lost");
    assertThat(diff.exitStatus()).as(diff.output()).isEqualTo(4);
    return diff.output()
        .lines()
        .dropWhile(line -> !line.startsWith("Lost"))
        .filter(line -> line.startsWith("  "))
        .map(String::strip)
        .toList();
  }

  /** {@code top} is 0 for the default of {@code format}. */
  private static String showResult(Path result, String format, int top) {
    return runCommand("result", "show", result, "--format", format, "--top", top).assertSuccess();
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(Map.of(), arguments);
  }
}
