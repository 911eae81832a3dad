package dev.keymine.cli.generate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins the conditions under which the planted table counts as a benchmark. */
class PlantedTableTest {
  private static final int ROW_COUNT = 200_000;
  private static final PlantedTable TABLE = new PlantedTable(new RowRanges(ROW_COUNT, 4), 7, 0.3);
  private static final RuleSet RULES = TABLE.getModel().getRules();
  private static final List<String> ITEMS = RULES.listImpliedItems();
  private static final List<Map<String, Integer>> VALUE_COUNTS = countValues(TABLE, 4);

  @Test
  void hasHundredsOfResultsWithCompositeKeys() {
    List<List<Integer>> keys =
        ITEMS.stream()
            .filter(item -> item.startsWith("UCC"))
            .map(PlantedTableTest::parseLhs)
            .toList();
    assertThat(TABLE.getColumns()).hasSize(60);
    assertThat(ITEMS).hasSizeBetween(200, 999);
    assertThat(keys).hasSizeGreaterThanOrEqualTo(10).anyMatch(key -> key.size() >= 5);
    assertThat(keys).filteredOn(key -> key.size() == 1).hasSizeLessThanOrEqualTo(3);
    assertThat(RULES.rules()).filteredOn(rule -> rule.rhs() != -1).hasSizeGreaterThanOrEqualTo(20);
  }

  @Test
  void hasAtMostThreeNearlyUniqueColumns() {
    assertThat(VALUE_COUNTS)
        .filteredOn(counts -> counts.size() > 0.999 * ROW_COUNT && countPairs(counts) < 10)
        .hasSizeLessThanOrEqualTo(3);
  }

  @Test
  void hasTwelveColumnsWhoseRepeatingValuesGrowToMillions() {
    List<RowModel.Column> largeColumns =
        ShipmentSchema.createModel(4_000_000_000L, 7, 0.3).getColumns();
    List<RowModel.Column> smallColumns = TABLE.getModel().getColumns();
    // At least 1% of the row count, in a domain that grows with it: 40 million at 4 billion rows.
    List<Set<String>> repeatingValues =
        IntStream.range(0, 60)
            .filter(
                i -> largeColumns.get(i).domainSize() > 10_000 * smallColumns.get(i).domainSize())
            .mapToObj(i -> findRepeatingValues(VALUE_COUNTS.get(i)))
            .filter(values -> values.size() >= ROW_COUNT / 100)
            .toList();
    assertThat(repeatingValues).hasSizeGreaterThanOrEqualTo(12);
    assertThat(repeatingValues)
        .filteredOn(
            values -> values.stream().allMatch(value -> value.matches("(\\d+ )?[A-Za-z .@]+")))
        .hasSizeGreaterThanOrEqualTo(6);
  }

  @Test
  void hasFifteenPivotsThatNeedAShuffle() {
    long[] pairCounts = VALUE_COUNTS.stream().mapToLong(PlantedTableTest::countPairs).toArray();
    // Equivalent columns have equal pair counts, and count as one pivot.
    long pivotCount =
        ITEMS.stream()
            .mapToLong(
                item -> parseLhs(item).stream().mapToLong(i -> pairCounts[i]).min().orElseThrow())
            .filter(pairCount -> pairCount > ROW_COUNT / 10)
            .distinct()
            .count();
    assertThat(pivotCount).isGreaterThanOrEqualTo(15);
  }

  @Test
  void hasZipfCustomersAndMostlyNullColumns() {
    List<Integer> counts = sortCounts(TABLE, VALUE_COUNTS, "customer_id");
    assertThat((double) counts.get(9) / counts.get(99)).isBetween(7.0, 13.0);
    assertThat(VALUE_COUNTS)
        .filteredOn(column -> column.getOrDefault("", 0) > 0.8 * ROW_COUNT)
        .hasSizeGreaterThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3, 0.9})
  void givesOneConsigneeTheHeavyShare(double share) {
    PlantedTable table = new PlantedTable(new RowRanges(ROW_COUNT, 1), 3, share);
    double actual =
        sortCounts(table, countValues(table, 1), "consignee_id").getFirst() / (double) ROW_COUNT;
    assertThat(actual).isBetween(share - 0.02, share + 0.02);
  }

  @ParameterizedTest
  @ValueSource(longs = {20_000, 20_000_000, 4_000_000_000L, 40_000_000_000L})
  void plantsNearMissesAcrossShardsAtEverySize(long rowCount) {
    RowRanges ranges = new RowRanges(rowCount, 200);
    PlantedTable table = new PlantedTable(ranges, 1, 0.3);
    assertThat(table.getModel().getRules()).isEqualTo(RULES);
    assertThat(table.getNearMisses()).hasSize(RULES.findMaximalSets().length);
    long shardRowCount = ranges.getRowCount(0);
    long[] original = new long[60];
    table
        .getNearMisses()
        .forEach((row, nearMiss) -> {
          assertThat(row / shardRowCount).isNotEqualTo(nearMiss.originalRow() / shardRowCount);
          assertThat(table.getNearMisses().get(nearMiss.originalRow())).isNull();
          table.getModel().computeIds(nearMiss.originalRow(), original);
          long agreeSet =
              IntStream.range(0, 60)
                  .filter(i -> original[i] == nearMiss.ids()[i])
                  .mapToLong(i -> 1L << i)
                  .sum();
          assertThat(agreeSet).isEqualTo(nearMiss.agreeSet());
        });
    assertThat(
            table.getNearMisses().keySet().stream()
                .map(row -> row % shardRowCount * 20 / shardRowCount)
                .distinct())
        .hasSize(20);
    assertThat(formatRows(table, 199, 100).length() / 100).isBetween(440, 560);
  }

  @Test
  void formatsDistinctIdsAsDistinctValues() {
    for (RowModel.Column column :
        ShipmentSchema.createModel(40_000_000_000L, 1, 0.3).getColumns()) {
      LongFunction<String> format =
          id -> {
            AsciiBuffer buffer = new AsciiBuffer(64);
            column.format().writeValue(id, new CsvRowSink(buffer));
            return new String(buffer.getBytes(), 0, buffer.getLength(), StandardCharsets.UTF_8);
          };
      long[] ids =
          LongStream.concat(
                  LongStream.range(0, 30_000),
                  new SplittableRandom(1).longs(30_000, 0, column.domainSize() + 10_000))
              .distinct()
              .toArray();
      assertThat(Arrays.stream(ids).mapToObj(format).distinct().count())
          .as(column.name())
          .isEqualTo(ids.length);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 1000, 65_536, 65_537})
  void permutesEveryRange(long size) {
    assertThat(
            LongStream.range(0, size)
                .map(value -> Mixing.permuteValue(-size, value, size))
                .sorted()
                .toArray())
        .isEqualTo(LongStream.range(0, size).toArray());
  }

  static String formatRows(GeneratedTable table, int shardIndex, long rowCount) {
    AsciiBuffer buffer = new AsciiBuffer(1024);
    table.writeRows(shardIndex, 0, rowCount, new CsvRowSink(buffer));
    return new String(buffer.getBytes(), 0, buffer.getLength(), StandardCharsets.UTF_8);
  }

  private static List<Map<String, Integer>> countValues(PlantedTable table, int shardCount) {
    List<Map<String, Integer>> counts =
        Stream.<Map<String, Integer>>generate(HashMap::new).limit(60).toList();
    for (int shard = 0; shard < shardCount; shard++) {
      formatRows(table, shard, table.getRowCount(shard))
          .lines()
          .forEach(line -> {
            String[] values = line.split(",", -1);
            for (int i = 0; i < values.length; i++) {
              counts.get(i).merge(values[i], 1, Integer::sum);
            }
          });
    }
    return counts;
  }

  private static List<Integer> sortCounts(
      PlantedTable table, List<Map<String, Integer>> counts, String columnName) {
    int index = table.getColumns().stream().map(GeneratedColumn::name).toList().indexOf(columnName);
    return counts.get(index).values().stream().sorted(Comparator.reverseOrder()).toList();
  }

  private static Set<String> findRepeatingValues(Map<String, Integer> counts) {
    return counts.keySet().stream()
        .filter(value -> counts.get(value) > 1)
        .collect(Collectors.toSet());
  }

  private static long countPairs(Map<String, Integer> counts) {
    return counts.values().stream().mapToLong(count -> (long) count * (count - 1) / 2).sum();
  }

  private static List<Integer> parseLhs(String item) {
    return Stream.of(item.split(" |->")[1].split(",")).map(Integer::valueOf).toList();
  }
}
