package dev.keymine.report;

import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RealRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A small table that is profiled by brute force. A null value is NULL. */
public record TestTable(List<String> names, List<List<String>> rows, boolean nullsDistinct) {
  public static final List<String> UNUSUAL_NAMES =
      List.of(
          "=1+1",
          "a\"); DROP TABLE t; --",
          "line\nbreak\\",
          "{{ env_var('HOME') }}",
          "\u001b[31mred",
          "x, y: #z",
          "größe_".repeat(12));

  /**
   * Parses rows of values separated by spaces, with {@code -} for NULL. The first has the names.
   */
  public static TestTable parse(String... lines) {
    List<List<String>> rows =
        Arrays.stream(lines)
            .map(line ->
                Arrays.stream(line.split(" +"))
                    .map(value -> value.equals("-") ? null : value)
                    .toList())
            .toList();
    return new TestTable(rows.getFirst(), rows.subList(1, rows.size()), false);
  }

  /** Returns order lines: a line has an order, an order a customer, and a customer a nation. */
  public static TestTable createOrderLines() {
    return createOrderLines(96);
  }

  public static TestTable createOrderLines(int rowCount) {
    List<String> lines =
        new ArrayList<>(List.of("order line customer_name customer nation region note"));
    for (int row = 0; row < rowCount; row++) {
      int order = row / 3;
      int customer = order % 8;
      String note = row == 0 ? "-" : "note-" + row;
      lines.add(
          "%d %d name-%d %d %d %d %s"
              .formatted(order, row % 3, customer, customer, customer % 4, customer % 2, note));
    }
    return parse(lines.toArray(String[]::new));
  }

  /** Returns a table in which some columns are functions of earlier ones. */
  public static TestTable generateTable(Random random, List<String> names, int rowCount) {
    String[][] values = new String[rowCount][names.size()];
    for (int column = 0; column < names.size(); column++) {
      int source = column > 0 && random.nextBoolean() ? random.nextInt(column) : -1;
      int domainSize = 1 + random.nextInt(random.nextBoolean() ? 4 : 3 * rowCount + 1);
      boolean nullable = random.nextInt(4) == 0;
      for (String[] row : values) {
        int value =
            Math.floorMod(
                source < 0 ? random.nextInt() : Objects.hashCode(row[source]), domainSize);
        row[column] = nullable && value == 0 ? null : Integer.toString(value);
      }
    }
    return new TestTable(
        names, Arrays.stream(values).map(Arrays::asList).toList(), random.nextInt(4) == 0);
  }

  public TestTable withNames(List<String> newNames) {
    return new TestTable(newNames, rows, nullsDistinct);
  }

  public TestTable withNullsDistinct(boolean distinct) {
    return new TestTable(names, rows, distinct);
  }

  /** Checks a dependency, or a key if {@code rhs} is -1. */
  public boolean holdsOnAllRows(List<Integer> lhs, int rhs) {
    return countDistinct(lhs)
        == (rhs < 0
            ? rows.size()
            : countDistinct(Stream.concat(lhs.stream(), Stream.of(rhs)).toList()));
  }

  boolean isMinimal(List<Integer> lhs, int rhs) {
    return holdsOnAllRows(lhs, rhs)
        && lhs.stream()
            .noneMatch(omitted ->
                holdsOnAllRows(lhs.stream().filter(i -> !i.equals(omitted)).toList(), rhs));
  }

  private long countDistinct(List<Integer> columns) {
    return rows.stream().map(row -> project(row, columns)).distinct().count();
  }

  public ProfileResult computeResult() {
    return computeResult(names.size(), false, true);
  }

  /** Returns the result of a job that judges every minimal key and small dependency real. */
  public ProfileResult computeJudgedResult() {
    ProfileResult result = computeResult();
    List<RealRule> rules =
        TestResults.expandResult(result).stream()
            .filter(item ->
                item.rhs() < 0
                    ? !item.lhs().isEmpty()
                    : item.lhs().size() == 1 && !holdsOnAllRows(item.lhs(), -1))
            .sorted(Comparator.comparingInt(item -> item.lhs().size()))
            .map(item -> createRule(item.lhs(), item.rhs()))
            .toList();
    return result.withRules(new RealRules(rules, RealRules.MAX_LEVEL, false));
  }

  /** Returns a rule, or a key if {@code rhs} is -1, with its violations on these rows. */
  public RealRule createRule(List<Integer> lhs, int rhs) {
    long keptCount = 0;
    for (List<List<String>> group :
        rows.stream().collect(Collectors.groupingBy(row -> project(row, lhs))).values()) {
      keptCount +=
          rhs < 0
              ? 1
              : Collections.max(
                  group.stream()
                      .collect(
                          Collectors.groupingBy(
                              row -> project(row, List.of(rhs)), Collectors.counting()))
                      .values());
    }
    return new RealRule(
        TestResults.toArray(lhs), rhs, rows.size() - keptCount, false, countDistinct(lhs));
  }

  private Object project(List<String> row, List<Integer> columns) {
    List<String> values = columns.stream().map(row::get).toList();
    return nullsDistinct && values.contains(null) ? new Object() : values;
  }

  public ProfileResult computeResult(int maxLevel, boolean keysOnly, boolean mergesColumns) {
    List<Integer> constants = new ArrayList<>();
    List<List<Integer>> classes = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      int column = i;
      if (holdsOnAllRows(List.of(), column)) {
        constants.add(column);
      } else {
        classes.stream()
            .filter(other ->
                mergesColumns
                    && maxLevel > 0
                    && holdsOnAllRows(List.of(column), other.getFirst())
                    && holdsOnAllRows(other, column))
            .findFirst()
            .ifPresentOrElse(
                other -> other.add(column), () -> classes.add(new ArrayList<>(List.of(column))));
      }
    }
    classes.addFirst(List.of());
    Map<BitSet, BitSet> items = new LinkedHashMap<>();
    List<LhsStatistics> statistics = new ArrayList<>();
    for (long mask = 0; mask < 1L << classes.size(); mask += 2) {
      BitSet lhsClasses = BitSet.valueOf(new long[] {mask});
      List<Integer> lhs = lhsClasses.stream().mapToObj(i -> classes.get(i).getFirst()).toList();
      BitSet rhs = new BitSet();
      for (int bit = 0; bit < classes.size() && lhs.size() <= maxLevel; bit++) {
        rhs.set(
            bit,
            !lhsClasses.get(bit) && isMinimal(lhs, bit == 0 ? -1 : classes.get(bit).getFirst()));
      }
      if (!rhs.isEmpty()) {
        items.put(lhsClasses, rhs);
      }
      if ((!rhs.isEmpty() || lhs.size() == 1) && !holdsOnAllRows(lhs, -1)) {
        statistics.add(
            new LhsStatistics(lhsClasses.stream().toArray(), countDistinct(lhs), lhs.size() == 1));
      }
    }
    return new ProfileResult(
        IntStream.range(0, names.size()).mapToObj(this::describeColumn).toList(),
        rows.size(),
        IntStream.range(0, names.size()).toArray(),
        keysOnly,
        nullsDistinct,
        TestResults.toArray(constants),
        classes.stream().map(TestResults::toArray).toList(),
        List.of(TestResults.createBlock(classes.size(), List.copyOf(items.entrySet()))),
        maxLevel,
        statistics);
  }

  private ColumnStatistics describeColumn(int column) {
    List<String> values =
        rows.stream().map(row -> row.get(column)).filter(Objects::nonNull).toList();
    return new ColumnStatistics(
        names.get(column),
        rows.size() - values.size(),
        values.stream().mapToInt(String::length).average().orElse(0),
        values.stream().mapToInt(String::length).max().orElse(0));
  }
}
