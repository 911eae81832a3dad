package dev.keymine.cli;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A seeded table of order lines. Its columns are identifiers, attributes, values that are distinct
 * by chance, and formulas, in any order, and some have NULLs.
 */
final class RandomEntityTable {
  private static final int ROW_COUNT = 2400;
  private static final int DERIVED_COLUMN_COUNT = 7;

  private final Random random;
  private final Map<String, List<String>> valuesByName = new LinkedHashMap<>();

  /** For each grouping of the rows, the group index of each row. */
  private final List<int[]> groupings = new ArrayList<>();

  private RandomEntityTable(long seed) {
    random = new Random(seed);
  }

  /** Returns the lines of a CSV file. */
  static List<String> generateLines(long seed) {
    return new RandomEntityTable(seed).generateLines();
  }

  private List<String> generateLines() {
    addGrouping(row -> row);
    addColumn("order_id", addGrouping(row -> row / 4), Integer::toString);
    addColumn("line", addGrouping(row -> row % 4), Integer::toString);
    addColumn("product", addGrouping(_ -> random.nextInt(12)), index -> "p" + index);
    for (int i = 0; i < DERIVED_COLUMN_COUNT; i++) {
      addDerivedColumn("c" + i);
    }
    List<String> names = new ArrayList<>(valuesByName.keySet());
    Collections.shuffle(names, random);
    List<String> lines = new ArrayList<>(List.of(String.join(",", names)));
    for (int row = 0; row < ROW_COUNT; row++) {
      int rowIndex = row;
      lines.add(
          names.stream()
              .map(name -> valuesByName.get(name).get(rowIndex))
              .collect(Collectors.joining(",")));
    }
    return lines;
  }

  private void addDerivedColumn(String name) {
    int[] first = groupings.get(random.nextInt(groupings.size()));
    int[] second = random.nextInt(3) == 0 ? groupings.get(random.nextInt(groupings.size())) : first;
    int valueCount = List.of(3, 8, 40).get(random.nextInt(3));
    Map<List<Integer>, Integer> groupsBySource = new HashMap<>();
    int[] groups =
        random.nextBoolean()
            ? first
            : addGrouping(row ->
                groupsBySource.computeIfAbsent(
                    List.of(first[row], second[row]), _ -> random.nextInt(valueCount)));
    switch (random.nextInt(6)) {
      case 0 -> addColumn(name + "_id", groups, index -> "i" + index);
      case 1 -> addColumn(name + "_day", groups, index -> LocalDate.ofEpochDay(index).toString());
      case 2 -> addColumn(name + "_text", groups, index -> "text " + drawNumber(index));
      case 3 -> addColumn(name + "_price", groups, index -> drawNumber(index) + ".25");
      case 4 -> addColumn(name + "_views", groups, index -> Long.toString(drawNumber(index)));
      default -> addColumn(name + "_word", groups, index -> "w" + index);
    }
  }

  private static long drawNumber(int index) {
    return new Random(index).nextLong(1, 1L << 40);
  }

  private int[] addGrouping(IntUnaryOperator findGroup) {
    groupings.add(IntStream.range(0, ROW_COUNT).map(findGroup).toArray());
    return groupings.getLast();
  }

  private void addColumn(String name, int[] groups, IntFunction<String> formatValue) {
    int nullGroup = random.nextInt(4) == 0 ? groups[ROW_COUNT - 1] : -1;
    valuesByName.put(
        name,
        IntStream.of(groups)
            .mapToObj(group -> group == nullGroup ? "" : formatValue.apply(group))
            .toList());
  }
}
