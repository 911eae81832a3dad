package dev.keymine.testing.history.table;

import dev.keymine.testing.reference.Item;
import dev.keymine.testing.reference.ReferenceProfiler;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Independent columns, each with one heavy value. It has thousands of accidental items, and every
 * shard has pairs that alone refute some candidates.
 */
final class SkewedTable implements HistoryTable {
  private static final int FIRST_NIGHT_SHARD_COUNT = 5;
  private static final int SHARD_ROW_COUNT = 600;
  private static final int LATE_ROW_COUNT = 100;
  private static final int DELETED_ROW_COUNT = 20;
  private static final int REWRITTEN_ROW_COUNT = 1250;
  private static final double HEAVY_SHARE = 0.45;
  private static final int VALUE_COUNT = 200;

  private final long seed;
  private final Night night;
  private final Map<Boolean, List<Item>> resultsByNullsDistinct = new ConcurrentHashMap<>();

  /** How the table differs from its first night. */
  enum Night {
    FIRST,
    /** It has a further, small shard. */
    APPENDED,
    /** Its last shard lacks its first rows, and has grown to over twice the size of the others. */
    REWRITTEN
  }

  SkewedTable(long seed, Night night) {
    this.seed = seed;
    this.night = night;
  }

  @Override
  public int getShardCount() {
    return FIRST_NIGHT_SHARD_COUNT + (night == Night.APPENDED ? 1 : 0);
  }

  @Override
  public long getRowCount() {
    return IntStream.range(0, getShardCount()).map(this::countShardRows).sum();
  }

  @Override
  public int getColumnCount() {
    return 14;
  }

  @Override
  public Stream<List<@Nullable String>> streamRows(int shardIndex) {
    SplittableRandom random = new SplittableRandom(seed + shardIndex);
    return Stream.generate(() -> drawRow(random))
        .skip(isRewritten(shardIndex) ? DELETED_ROW_COUNT : 0)
        .limit(countShardRows(shardIndex));
  }

  @Override
  public List<Item> computeResult(boolean nullsDistinct) {
    return resultsByNullsDistinct.computeIfAbsent(
        nullsDistinct,
        _ ->
            ReferenceProfiler.profileTable(
                streamAllRows().toList(),
                IntStream.range(0, getColumnCount()).boxed().toList(),
                nullsDistinct));
  }

  private List<@Nullable String> drawRow(SplittableRandom random) {
    return IntStream.range(0, getColumnCount())
        .map(_ -> random.nextDouble() < HEAVY_SHARE ? 0 : random.nextInt(VALUE_COUNT))
        .<@Nullable String>mapToObj(value -> value == 1 ? null : "v" + value)
        .toList();
  }

  private boolean isRewritten(int shardIndex) {
    return night == Night.REWRITTEN && shardIndex == FIRST_NIGHT_SHARD_COUNT - 1;
  }

  private int countShardRows(int shardIndex) {
    if (isRewritten(shardIndex)) {
      return REWRITTEN_ROW_COUNT;
    }
    return shardIndex < FIRST_NIGHT_SHARD_COUNT ? SHARD_ROW_COUNT : LATE_ROW_COUNT;
  }
}
