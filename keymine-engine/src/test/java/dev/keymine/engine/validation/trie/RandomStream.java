package dev.keymine.engine.validation.trie;

import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.shuffle.protocol.ShuffleKey;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.engine.validation.protocol.ValidationLimits;
import dev.keymine.lattice.Anomaly;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ColumnWeights;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The rows of a wide stream. Columns are numbered from 1, and the last is determined by the route.
 */
public final class RandomStream {
  public final SplittableRandom random;
  public final int columnCount;
  public final boolean nullsDistinct;
  public final ColumnSet empty;
  public final ColumnSet sentColumns;
  public final RecordLayout layout;

  /** By row and column. */
  public final List<long[]> rows = new ArrayList<>();

  public RandomStream(long seed, int columnCount, int maxRowCount, int maxCodeBits) {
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
    layout = RecordLayout.create(0, columns, codeBits);
    for (int count = random.nextInt(2, maxRowCount); count > 0; count--) {
      rows.add(new long[columnCount + 1]);
    }
    for (int column : columns) {
      int bits = codeBits[column - 1];
      // Shifted codes differ only in high bits, which a signature drops.
      long mask = RecordLayout.createMask(bits) & -1L << (random.nextInt(4) == 0 ? bits / 2 : 0);
      long[] values = random.longs(random.nextInt(2, 24)).map(code -> code & mask).toArray();
      double heavyShare = random.nextInt(4) == 0 ? 0.6 : 0;
      for (long[] row : rows) {
        row[column] = values[random.nextDouble() < heavyShare ? 0 : random.nextInt(values.length)];
      }
    }
  }

  public int drawColumn() {
    return random.nextInt(1, columnCount + 1);
  }

  public ColumnSet drawSet(int maxSize) {
    return empty.with(IntStream.generate(this::drawColumn).limit(maxSize).toArray());
  }

  public ValidateRows.Task createTask(
      ColumnSet route, List<Item> candidates, ValidationLimits limits) {
    ColumnSet equalColumns = empty.with(columnCount + 1);
    ShuffleKey key = new ShuffleKey(new int[0], new int[0], 0, 0);
    return new ValidateRows.Task(
        new StreamInput(0, new long[0], 0, key, layout, nullsDistinct),
        route,
        sentColumns,
        equalColumns,
        ColumnWeights.create(
            random.doubles(columnCount + 2, 1, 5).toArray(),
            IntStream.range(0, columnCount + 2).mapToObj(bit -> empty.with(bit)).toList()),
        new Anomaly[0],
        Item.toBlock(empty.words().length, candidates),
        sentColumns.union(equalColumns).with(ItemBlock.KEY_BIT),
        Integer.MAX_VALUE,
        limits,
        null);
  }

  public long[] packRecords(List<long[]> selectedRows) {
    long[] records = new long[selectedRows.size() * layout.getWordCount() + 1];
    for (int row = 0; row < selectedRows.size(); row++) {
      for (int field = 0; field < columnCount; field++) {
        for (int bit = 0; bit < layout.getCodeBits(field); bit++) {
          int offset = layout.offsets()[field] + bit;
          records[row * layout.getWordCount() + offset / Long.SIZE] |=
              (selectedRows.get(row)[field + 1] >>> bit & 1) << offset;
        }
      }
    }
    return records;
  }

  /** Returns the agree set of two rows that agree on the route. */
  public ColumnSet computeAgreeSet(long[] first, long[] second) {
    long[] words = empty.with(columnCount + 1).words();
    for (int column = 1; column <= columnCount; column++) {
      if (first[column] == second[column]
          && !(nullsDistinct && first[column] == EncodedShard.NULL_CODE)) {
        words[column / Long.SIZE] |= 1L << column;
      }
    }
    return new ColumnSet(words);
  }
}
