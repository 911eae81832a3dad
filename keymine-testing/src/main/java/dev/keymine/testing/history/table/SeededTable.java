package dev.keymine.testing.history.table;

import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.ReferenceProfiler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table of any size whose exact result the quadratic reference can compute, and whose result
 * changes if any one shard is left out.
 *
 * <p>It consists of {@code blockCount} copies of a random block. A <em>global</em> column has the
 * same values in every copy, and a <em>local</em> column has different ones. So two copies already
 * have all agree sets of the table. Each shard also has a derived column, which is a function of
 * two base columns, and the only row of the table that violates this dependency. That row of shard
 * 0 is also the only one to violate the key of columns 0 and 1.
 */
public final class SeededTable implements HistoryTable {
  /** Every shard needs its own pair of base columns. */
  public static final int MAX_SHARDS = 15;

  static final int BLOCK_ROWS = 192;

  private static final int BASE_COLUMNS = 6;
  private static final int[] CARDINALITIES = {12, 16, 40, 7, 25, 9};
  private static final int NULLABLE_COLUMN = 5;
  private static final double NULL_FRACTION = 0.3;
  private static final int NULL_VALUE = -1;

  private final int shardCount;
  private final int blockCount;
  private final long seed;

  /** Whether a further shard has one near-duplicate of an earlier row. */
  private final boolean hasLateShard;

  private final int[][] block;
  private final boolean[] localColumns;
  private final List<int[]> basePairs = new ArrayList<>();
  private final Map<Boolean, List<Item>> resultsByNullsDistinct = new ConcurrentHashMap<>();

  public SeededTable(long seed, int shardCount, int blockCount) {
    this(seed, shardCount, blockCount, false);
  }

  private SeededTable(long seed, int shardCount, int blockCount, boolean hasLateShard) {
    if (shardCount < 2 || shardCount > MAX_SHARDS || blockCount < 2) {
      throw new IllegalArgumentException(
          "Unsupported shardCount=%d or blockCount=%d".formatted(shardCount, blockCount));
    }
    this.shardCount = shardCount;
    this.blockCount = blockCount;
    this.seed = seed;
    this.hasLateShard = hasLateShard;
    Random random = new Random(seed);
    for (int first = 0; first < BASE_COLUMNS; first++) {
      for (int second = first + 1; second < BASE_COLUMNS; second++) {
        basePairs.add(new int[] {first, second});
      }
    }
    Collections.shuffle(basePairs.subList(1, basePairs.size()), random);
    block = new int[BLOCK_ROWS][BASE_COLUMNS + shardCount];
    localColumns = new boolean[BASE_COLUMNS + shardCount];
    localColumns[0] = true;
    localColumns[2] = true;
    localColumns[4] = random.nextBoolean();
    fillBaseColumns(random);
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      fillDerivedColumn(shardIndex, random);
    }
  }

  /** Returns the table with the same shards and one more, whose only row refutes many items. */
  public SeededTable createNextNight() {
    return new SeededTable(seed, shardCount, blockCount, true);
  }

  @Override
  public int getShardCount() {
    return shardCount + (hasLateShard ? 1 : 0);
  }

  private boolean isLateShard(int shardIndex) {
    return shardIndex == shardCount;
  }

  @Override
  public long getRowCount() {
    return (long) blockCount * BLOCK_ROWS + getShardCount();
  }

  @Override
  public int getColumnCount() {
    return localColumns.length;
  }

  /** Returns, for each shard but a late one, the dependency that only one row of it violates. */
  public List<Item> listNearDependencies() {
    return IntStream.range(0, shardCount)
        .mapToObj(index ->
            new Item(IntStream.of(basePairs.get(index)).boxed().toList(), BASE_COLUMNS + index))
        .toList();
  }

  @Override
  public List<Item> computeResult(boolean nullsDistinct) {
    return resultsByNullsDistinct.computeIfAbsent(
        nullsDistinct,
        _ ->
            ReferenceProfiler.profileTable(
                IntStream.range(0, getShardCount())
                    .boxed()
                    .flatMap(index -> streamCopies(index, 2))
                    .toList(),
                IntStream.range(0, localColumns.length).boxed().toList(),
                nullsDistinct));
  }

  @Override
  public Stream<List<@Nullable String>> streamRows(int shardIndex) {
    return streamCopies(shardIndex, blockCount);
  }

  private void fillBaseColumns(Random random) {
    for (int rowIndex = 0; rowIndex < BLOCK_ROWS; rowIndex++) {
      int[] row = block[rowIndex];
      row[0] = rowIndex / CARDINALITIES[1];
      row[1] = rowIndex % CARDINALITIES[1];
      for (int column = 2; column < BASE_COLUMNS; column++) {
        row[column] = random.nextInt(CARDINALITIES[column]);
      }
      // The rows that violating rows are paired with have no NULL, which might equal nothing.
      if (rowIndex > MAX_SHARDS && random.nextDouble() < NULL_FRACTION) {
        row[NULLABLE_COLUMN] = NULL_VALUE;
      }
    }
  }

  private void fillDerivedColumn(int shardIndex, Random random) {
    int[] pair = basePairs.get(shardIndex);
    int column = BASE_COLUMNS + shardIndex;
    int cardinality = 5 + random.nextInt(40);
    localColumns[column] = (localColumns[pair[0]] || localColumns[pair[1]]) && random.nextBoolean();
    Map<List<Integer>, Integer> function = new HashMap<>();
    for (int[] row : block) {
      row[column] =
          function.computeIfAbsent(
              List.of(row[pair[0]], row[pair[1]]), _ -> random.nextInt(cardinality));
    }
  }

  /**
   * Deals the rows of {@code copyCount} blocks to the shards in turn, then adds the violating row.
   */
  private Stream<List<@Nullable String>> streamCopies(int shardIndex, int copyCount) {
    if (isLateShard(shardIndex)) {
      List<@Nullable String> row = createRow(0, 0);
      row.set(0, "late");
      row.set(row.size() - 1, "late");
      return Stream.<List<@Nullable String>>of(row);
    }
    return Stream.concat(
        IntStream.iterate(
                shardIndex, index -> index < copyCount * BLOCK_ROWS, index -> index + shardCount)
            .mapToObj(index -> createRow(index / BLOCK_ROWS, index % BLOCK_ROWS)),
        Stream.<List<@Nullable String>>of(createViolatingRow(shardIndex)));
  }

  private List<@Nullable String> createRow(int blockIndex, int rowIndex) {
    List<@Nullable String> row = new ArrayList<>();
    for (int column = 0; column < localColumns.length; column++) {
      int value = block[rowIndex][column];
      row.add(
          value == NULL_VALUE
              ? null
              : localColumns[column] ? blockIndex + "-" + value : "v" + value);
    }
    return row;
  }

  /**
   * Returns a row that equals one of the next shard on the shard's base pair, and on nothing else.
   */
  private List<@Nullable String> createViolatingRow(int shardIndex) {
    List<@Nullable String> row = createRow(0, shardIndex + 1);
    int[] pair = basePairs.get(shardIndex);
    for (int column = 0; column < row.size(); column++) {
      if (column != pair[0] && column != pair[1]) {
        row.set(column, "only-" + shardIndex);
      }
    }
    return row;
  }
}
