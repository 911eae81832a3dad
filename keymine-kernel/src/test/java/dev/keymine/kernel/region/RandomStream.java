package dev.keymine.kernel.region;

import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a wide stream. Columns are numbered from 1, and the last is determined by the route.
 */
final class RandomStream {
  final SplittableRandom random;
  final int columnCount;
  final boolean nullsDistinct;
  final ColumnSet empty;
  final ColumnSet sentColumns;
  RecordLayout layout;
  @Nullable Implications implications;

  /** By bit. */
  final List<ColumnSet> closures = new ArrayList<>();

  /** By row and column. */
  final List<long[]> rows = new ArrayList<>();

  /** The rows that are flagged as new, by identity. */
  final Set<long[]> newRows = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Null for tasks that ignore the flags. */
  long @Nullable [][] lostSets;

  RandomStream(long seed, int columnCount, int maxRowCount, int maxCodeBits) {
    this.columnCount = columnCount;
    random = new SplittableRandom(seed);
    nullsDistinct = random.nextInt(3) == 0;
    empty = ColumnSet.empty(columnCount + 2);
    int[] columns = IntStream.rangeClosed(1, columnCount).toArray();
    sentColumns = empty.with(columns);
    int[] codeBits =
        Arrays.stream(columns)
            .map(_ -> 1 + random.nextInt(random.nextBoolean() ? 4 : maxCodeBits))
            .toArray();
    layout = createLayout(columns, codeBits);
    IntStream.range(0, columnCount + 2).forEach(bit -> closures.add(empty.with(bit)));
    for (int count = random.nextInt(2, maxRowCount); count > 0; count--) {
      rows.add(new long[columnCount + 1]);
    }
    for (int column : columns) {
      int bits = codeBits[column - 1];
      // Shifted codes differ only in high bits, which the first digits lack.
      long mask = RecordLayout.createMask(bits) & -1L << (random.nextInt(4) == 0 ? bits / 2 : 0);
      long[] values = random.longs(random.nextInt(2, 24)).map(code -> code & mask).toArray();
      double heavyShare = random.nextInt(4) == 0 ? 0.6 : 0;
      for (long[] row : rows) {
        row[column] = values[random.nextDouble() < heavyShare ? 0 : random.nextInt(values.length)];
      }
    }
  }

  /** Gives a column one code on nearly all rows if it is in {@code rhs}, and otherwise on most. */
  void makeSparse(ColumnSet rhs) {
    for (int column = 1; column <= columnCount; column++) {
      long usualCode = rows.getFirst()[column];
      double otherShare =
          random.nextDouble(rhs.contains(column) ? 0.1 : Math.min(1, 5.0 / columnCount));
      for (long[] row : rows) {
        row[column] = random.nextDouble() < otherShare ? row[column] : usualCode;
      }
    }
  }

  void setCodeBits(IntUnaryOperator codeBitsByColumn) {
    int[] columns = sentColumns.toArray();
    layout = createLayout(columns, Arrays.stream(columns).map(codeBitsByColumn).toArray());
  }

  private static RecordLayout createLayout(int[] columns, int[] codeBits) {
    return RecordLayout.create(0, columns, codeBits).appendField(RecordLayout.NEW_ROW_COLUMN, 1);
  }

  int drawColumn() {
    return random.nextInt(1, columnCount + 1);
  }

  ColumnSet drawSet(int maxSize) {
    return empty.with(IntStream.generate(this::drawColumn).limit(maxSize).toArray());
  }

  RoundTask createTask(
      PairRegion region,
      ColumnSet route,
      List<ColumnSet> knownSets,
      int witnessBudget,
      RoundLimits limits) {
    SetList sets = new SetList(empty.words().length);
    knownSets.forEach(set -> sets.add(set.words()));
    return new RoundTask(
        layout,
        nullsDistinct,
        region,
        route,
        sentColumns,
        closures,
        implications,
        BranchPlanner.selectSets(new KernelSelector(new ScalarKernel()), sets, region),
        region.rhs(),
        witnessBudget,
        RoundTask.UNLIMITED_PLANNING_WORK,
        limits,
        null,
        lostSets);
  }

  long[] packRecords(List<long[]> selectedRows) {
    return packRecords(selectedRows, layout);
  }

  long[] packRecords(List<long[]> selectedRows, RecordLayout layout) {
    long[] records = new long[selectedRows.size() * layout.getWordCount() + 1];
    for (int row = 0; row < selectedRows.size(); row++) {
      long[] codes = selectedRows.get(row);
      for (int field = 0; field < layout.columnIndexes().length; field++) {
        int column = layout.columnIndexes()[field];
        long code =
            column != RecordLayout.NEW_ROW_COLUMN ? codes[column] : newRows.contains(codes) ? 1 : 0;
        for (int bit = 0; bit < layout.getCodeBits(field); bit++) {
          int offset = layout.offsets()[field] + bit;
          records[row * layout.getWordCount() + offset / Long.SIZE] |= (code >>> bit & 1) << offset;
        }
      }
    }
    return records;
  }

  /** Returns the agree set of two rows that agree on the route. */
  ColumnSet computeAgreeSet(long[] first, long[] second) {
    long[] words = empty.with(columnCount + 1).words();
    for (int column = 1; column <= columnCount; column++) {
      if (first[column] == second[column]
          && !(nullsDistinct && first[column] == CodeSource.NULL_CODE)) {
        words[column / Long.SIZE] |= 1L << column;
      }
    }
    return new ColumnSet(words);
  }
}
