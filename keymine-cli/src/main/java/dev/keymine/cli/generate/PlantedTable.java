package dev.keymine.cli.generate;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * An Armstrong table: its minimal keys and dependencies are exactly those that its rules imply.
 *
 * <p>Bulk rows obey the rules. For each maximal set that must not determine some column, one
 * near-miss row copies a bulk row of another shard on exactly that set. Outside the set, it has a
 * fresh value in every column that is on the left of a rule. So a left-hand side on which it agrees
 * with any row lies within the set, as does the right-hand side, and there it equals its original,
 * which breaks no rule.
 */
final class PlantedTable implements GeneratedTable {
  static final long MINIMUM_ROW_COUNT = 20_000;
  static final long MAXIMUM_ROW_COUNT = 100_000_000_000L;

  /**
   * A row that replaces a bulk row.
   *
   * @param originalRow the index of the bulk row that it copies
   */
  record NearMiss(long originalRow, long agreeSet, long[] ids) {}

  private final RowRanges ranges;
  private final RowModel model;
  private final RowModel.Column[] columns;
  private final NavigableMap<Long, NearMiss> nearMisses = new TreeMap<>();

  PlantedTable(RowRanges ranges, long seed, double heavyShare) {
    this.ranges = ranges;
    model = ShipmentSchema.createModel(ranges.rowCount(), seed, heavyShare);
    columns = model.getColumns().toArray(RowModel.Column[]::new);
    plantNearMisses(new SplittableRandom(~seed));
  }

  RowModel getModel() {
    return model;
  }

  /** Returns the near-miss rows by row index. */
  Map<Long, NearMiss> getNearMisses() {
    return Collections.unmodifiableMap(nearMisses);
  }

  @Override
  public List<GeneratedColumn> getColumns() {
    return Arrays.stream(columns)
        .map(column -> new GeneratedColumn(column.name(), column.format().type()))
        .toList();
  }

  @Override
  public long getRowCount(int shardIndex) {
    return ranges.getRowCount(shardIndex);
  }

  @Override
  public void writeRows(int shardIndex, long startRow, long endRow, RowSink sink) {
    long shardStart = ranges.getStartRow(shardIndex);
    long[] ids = new long[columns.length];
    Long nextNearMiss = nearMisses.ceilingKey(shardStart + startRow);
    for (long row = shardStart + startRow; row < shardStart + endRow; row++) {
      if (nextNearMiss != null && nextNearMiss == row) {
        writeRow(Objects.requireNonNull(nearMisses.get(row)).ids(), sink);
        nextNearMiss = nearMisses.higherKey(row);
      } else {
        model.computeIds(row, ids);
        writeRow(ids, sink);
      }
    }
  }

  private void writeRow(long[] ids, RowSink sink) {
    for (int i = 0; i < ids.length; i++) {
      if (ids[i] == Distribution.NULL_ID) {
        sink.appendNull();
      } else {
        columns[i].format().writeValue(ids[i], sink);
      }
    }
    sink.endRow();
  }

  private void plantNearMisses(SplittableRandom random) {
    RuleSet rules = model.getRules();
    long determinants = rules.getDeterminants();
    long[] nextFreshIds = Arrays.stream(columns).mapToLong(RowModel.Column::domainSize).toArray();
    Set<Long> usedRows = new HashSet<>();
    int shardCount = ranges.shardCount();
    for (long agreeSet : rules.findMaximalSets()) {
      long row;
      long originalRow;
      do {
        int shardIndex = random.nextInt(shardCount);
        row = drawRow(shardIndex, random);
        int distance = 1 + random.nextInt(Math.max(1, shardCount - 1));
        originalRow = drawRow((shardIndex + distance) % shardCount, random);
      } while (row == originalRow || usedRows.contains(row) || usedRows.contains(originalRow));
      usedRows.addAll(List.of(row, originalRow));
      long[] ids = new long[columns.length];
      model.computeIds(originalRow, ids);
      for (int i = 0; i < ids.length; i++) {
        if ((agreeSet & (1L << i)) == 0) {
          boolean needsFreshId = (determinants & (1L << i)) != 0;
          ids[i] = needsFreshId ? nextFreshIds[i]++ : (ids[i] + 1) % columns[i].domainSize();
        }
      }
      nearMisses.put(row, new NearMiss(originalRow, agreeSet, ids));
    }
  }

  private long drawRow(int shardIndex, SplittableRandom random) {
    return ranges.getStartRow(shardIndex) + random.nextLong(ranges.getRowCount(shardIndex));
  }
}
