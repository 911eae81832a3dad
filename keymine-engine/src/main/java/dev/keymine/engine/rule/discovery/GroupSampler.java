package dev.keymine.engine.rule.discovery;

import dev.keymine.common.Hashes;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.encoding.SplitIds;
import dev.keymine.engine.rule.protocol.CountViolations;
import dev.keymine.engine.rule.protocol.SampleGroups;
import dev.keymine.kernel.record.CodeSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Collects a {@link GroupSample}. A uniform sample of a large table has no two lines of one order,
 * so the workers also send the other rows of some sampled values, the <em>anchors</em>.
 */
public final class GroupSampler {
  private static final int MAX_UNIFORM_ROW_COUNT = 1 << 15;
  private static final int MIN_UNIFORM_ROW_COUNT = 1 << 11;

  /** A wide table has fewer uniform rows. The anchors add at most as many again. */
  private static final int MAX_UNIFORM_CODE_COUNT = 1 << 21;

  /** The memory for each fetched code: its reply and its copies. */
  private static final int BYTES_PER_CODE = 3 * Long.BYTES;

  /** A column on which a smaller share of the pairs of rows agree gets anchors. */
  private static final double MAX_ANCHORED_AGREE_RATE = 1e-3;

  /** The anchors are drawn from this fraction of the uniform rows. */
  private static final int PILOT_DIVISOR = 4;

  private static final int MAX_ANCHOR_COUNT = 512;
  private static final int MIN_ANCHOR_COUNT = 32;
  private static final int MAX_ANCHORED_ROW_COUNT = 2048;

  /** The anchored rows of a column have at least this many values. */
  private static final int MIN_GROUP_COUNT = 4;

  /** {@link #collectGroups} takes about this many rows of a larger group. */
  private static final int MAX_FETCHED_GROUP_SIZE = 16;

  private final ClusterSession session;
  private final int[] columnIndexes;
  private final int uniformRowCount;
  private final double rate;
  private final int batchSize;

  /** By column, the estimate from its anchors, or 0. */
  private final long[] valueCounts;

  private interface ColumnConsumer {
    void acceptColumn(int column, long[] codes, double[] draws);
  }

  private GroupSampler(ClusterSession session, int[] columnIndexes, long memoryBytes) {
    this.session = session;
    this.columnIndexes = columnIndexes;
    uniformRowCount = countUniformRows(columnIndexes.length);
    rate = (double) uniformRowCount / session.rowCount;
    long columnBytes =
        computeMemoryBytes(session.rowCount, columnIndexes.length) / columnIndexes.length;
    batchSize = Math.clamp(memoryBytes / columnBytes, 1, columnIndexes.length);
    valueCounts = new long[columnIndexes.length];
  }

  /**
   * Samples the table columns {@code columnIndexes} from the shards of a table with rows.
   *
   * @param memoryBytes limits the columns that are fetched at once, and does not change the sample
   */
  public static GroupSample collectSample(
      ClusterSession session, int[] columnIndexes, long memoryBytes) {
    return new GroupSampler(session, columnIndexes, memoryBytes).collectSample();
  }

  /**
   * Fetches the rows of those {@code groups} of the table columns {@code lhs} that have no NULL.
   * The result has no uniform rows and no value counts.
   */
  public static GroupSample collectGroups(
      ClusterSession session,
      int[] columnIndexes,
      long memoryBytes,
      int[] lhs,
      List<CountViolations.Group> groups) {
    Map<Long, Double> rates = new LinkedHashMap<>();
    for (CountViolations.Group group : groups) {
      if (!CountViolations.hasNull(group.lhsCodes())) {
        rates.put(
            Arrays.stream(group.lhsCodes()).reduce(SampleGroups.Values::appendCode).orElseThrow(),
            (double) MAX_FETCHED_GROUP_SIZE / group.rowCount());
      }
    }
    SampleGroups.Values values =
        new SampleGroups.Values(
            lhs,
            rates.keySet().stream().mapToLong(code -> code).toArray(),
            rates.values().stream().mapToDouble(rate -> rate).toArray());
    GroupSample.Column[] columns = new GroupSample.Column[columnIndexes.length];
    double[] draws =
        new GroupSampler(session, columnIndexes, memoryBytes)
            .fetchColumns(
                0,
                List.of(values),
                (column, codes, _) ->
                    columns[column] =
                        new GroupSample.Column(columnIndexes[column], numberValues(codes), 0));
    return new GroupSample(draws.length, new int[draws.length], List.of(columns));
  }

  /** Returns the memory with which all columns are fetched at once. */
  public static long computeMemoryBytes(long rowCount, int columnCount) {
    return BYTES_PER_CODE * Math.min(rowCount, 2L * countUniformRows(columnCount)) * columnCount;
  }

  private static int countUniformRows(int columnCount) {
    return Math.clamp(
        MAX_UNIFORM_CODE_COUNT / columnCount, MIN_UNIFORM_ROW_COUNT, MAX_UNIFORM_ROW_COUNT);
  }

  private GroupSample collectSample() {
    List<SampleGroups.Values> values = rate >= 1 ? List.of() : selectValues(drawAnchors());
    GroupSample.Column[] columns = new GroupSample.Column[columnIndexes.length];
    double[] rowDraws =
        fetchColumns(
            rate,
            values,
            (column, codes, draws) -> {
              int[] ids = numberValues(codes);
              long valueCount =
                  valueCounts[column] > 0 ? valueCounts[column] : extrapolateValueCount(ids, draws);
              columns[column] = new GroupSample.Column(columnIndexes[column], ids, valueCount);
            });
    int[] uniformIds = new int[rowDraws.length];
    Arrays.setAll(uniformIds, row -> rowDraws[row] < rate ? 1 : GroupSample.NULL_ID);
    return new GroupSample(uniformIds.length, uniformIds, List.of(columns));
  }

  /** Further rows bring new values at most at the rate of the values that were seen once. */
  private long extrapolateValueCount(int[] ids, double[] draws) {
    int[] counts = new int[ids.length + 1];
    long valueCount = 0;
    long singleCount = 0;
    for (int row = 0; row < ids.length; row++) {
      if (draws[row] < rate && ids[row] != GroupSample.NULL_ID) {
        int count = ++counts[ids[row]];
        valueCount += count == 1 ? 1 : 0;
        singleCount += count == 1 ? 1 : count == 2 ? -1 : 0;
      }
    }
    return valueCount + (long) (singleCount * Math.max(0, 1 / rate - 1));
  }

  /** Returns by column the codes of its first sampled rows, or none if it needs no anchors. */
  private long[][] drawAnchors() {
    long[][] anchors = new long[columnIndexes.length][];
    var _ =
        fetchColumns(
            rate / PILOT_DIVISOR,
            List.of(),
            (column, codes, _) -> {
              int[] counts = new int[codes.length + 1];
              long pairCount = 0;
              for (int id : numberValues(codes)) {
                pairCount += id == GroupSample.NULL_ID ? 0 : counts[id]++;
              }
              boolean isSelective =
                  pairCount < MAX_ANCHORED_AGREE_RATE * codes.length * codes.length / 2;
              anchors[column] =
                  Arrays.stream(codes)
                      .filter(code -> code != CodeSource.NULL_CODE)
                      .limit(isSelective ? MAX_ANCHOR_COUNT : 0)
                      .toArray();
            });
    return anchors;
  }

  /** Counts the rows of the anchors, and selects the first repeated ones of each column. */
  private List<SampleGroups.Values> selectValues(long[][] anchors) {
    int[] columns = IntStream.range(0, anchors.length).filter(i -> anchors[i].length > 0).toArray();
    if (columns.length == 0) {
      return List.of();
    }
    int rowLimit = Math.min(MAX_ANCHORED_ROW_COUNT, uniformRowCount / columns.length);
    List<Map<Long, Integer>> drawCounts = new ArrayList<>();
    for (int column : columns) {
      Map<Long, Integer> counts = new LinkedHashMap<>();
      Arrays.stream(anchors[column])
          .limit(Math.max(MIN_ANCHOR_COUNT, rowLimit))
          .forEach(code -> counts.merge(code, 1, Integer::sum));
      drawCounts.add(counts);
    }
    long[][] codes =
        drawCounts.stream()
            .map(counts -> counts.keySet().stream().mapToLong(code -> code).toArray())
            .toArray(long[][]::new);
    long[][] rowCounts =
        countRows(Arrays.stream(columns).map(i -> columnIndexes[i]).toArray(), codes);
    List<SampleGroups.Values> values = new ArrayList<>();
    for (int i = 0; i < columns.length; i++) {
      int tableIndex = columnIndexes[columns[i]];
      int[] weights = drawCounts.get(i).values().stream().mapToInt(count -> count).toArray();
      valueCounts[columns[i]] = estimateValueCount(tableIndex, weights, rowCounts[i]);
      SampleGroups.Values selected = selectGroups(tableIndex, codes[i], rowCounts[i], rowLimit);
      if (selected.codes().length > 0) {
        values.add(selected);
      }
    }
    return values;
  }

  private long[][] countRows(int[] tableIndexes, long[][] codes) {
    long[][] rowCounts = new long[codes.length][];
    Arrays.setAll(rowCounts, i -> new long[codes[i].length]);
    List<int[][]> replies =
        session.stages.queryTable(shardIndexes ->
            new SampleGroups.CountValues(
                session.tag, session.table.getDataId(), shardIndexes, tableIndexes, codes));
    for (int[][] reply : replies) {
      for (int column = 0; column < codes.length; column++) {
        for (int i = 0; i < reply[column].length; i += 2) {
          rowCounts[column][reply[column][i]] += reply[column][i + 1];
        }
      }
    }
    return rowCounts;
  }

  /** A row whose value has k rows accounts for 1/k of a value, so the mean has no bias. */
  private long estimateValueCount(int tableIndex, int[] weights, long[] rowCounts) {
    double sum = 0;
    for (int i = 0; i < weights.length; i++) {
      sum += (double) weights[i] / rowCounts[i];
    }
    long nullCount = session.table.getEncoding().columns().get(tableIndex).nullCount();
    return Math.round((session.rowCount - nullCount) * sum / Arrays.stream(weights).sum());
  }

  private static SampleGroups.Values selectGroups(
      int tableIndex, long[] codes, long[] rowCounts, int rowLimit) {
    long groupLimit = Math.max(2, rowLimit / MIN_GROUP_COUNT);
    List<Integer> selected = new ArrayList<>();
    long rowCount = 0;
    for (int i = 0; i < codes.length && rowCount < rowLimit; i++) {
      if (rowCounts[i] > 1) {
        selected.add(i);
        rowCount += Math.min(groupLimit, rowCounts[i]);
      }
    }
    return new SampleGroups.Values(
        new int[] {tableIndex},
        selected.stream().mapToLong(i -> codes[i]).toArray(),
        selected.stream().mapToDouble(i -> (double) groupLimit / rowCounts[i]).toArray());
  }

  /**
   * Passes the sampled codes of each column to {@code consumer}, on the compute threads, and
   * returns the draw of each row.
   */
  private double[] fetchColumns(
      double uniformRate, List<SampleGroups.Values> values, ColumnConsumer consumer) {
    double[] rowDraws = {};
    for (int start = 0; start < columnIndexes.length; start += batchSize) {
      int firstColumn = start;
      int[] batch =
          Arrays.copyOfRange(
              columnIndexes, start, Math.min(columnIndexes.length, start + batchSize));
      List<SampleGroups.Rows> parts =
          session
              .stages
              .queryTable(shardIndexes ->
                  new SampleGroups(
                      session.tag,
                      session.table.getDataId(),
                      shardIndexes,
                      Arrays.stream(shardIndexes).mapToLong(this::computeSeed).toArray(),
                      batch,
                      uniformRate,
                      values))
              .stream()
              .flatMap(List::stream)
              .toList();
      double[] unorderedDraws =
          parts.stream().flatMapToDouble(part -> Arrays.stream(part.draws())).toArray();
      int[] positions = session.compute.call(() -> shuffleRows(unorderedDraws));
      double[] draws = new double[positions.length];
      for (int row = 0; row < draws.length; row++) {
        draws[positions[row]] = unorderedDraws[row];
      }
      session.compute.runAll(
          batch.length,
          i -> consumer.acceptColumn(firstColumn + i, orderCodes(parts, i, positions), draws));
      rowDraws = draws;
    }
    return rowDraws;
  }

  private static long[] orderCodes(List<SampleGroups.Rows> parts, int column, int[] positions) {
    long[] codes = new long[positions.length];
    int row = 0;
    for (SampleGroups.Rows part : parts) {
      for (long code : part.codes()[column]) {
        codes[positions[row++]] = code;
      }
    }
    return codes;
  }

  private long computeSeed(int splitId) {
    String checksum = session.snapshot.shards().get(SplitIds.getShardIndex(splitId)).checksum();
    return Hashes.mixBits(checksum.hashCode());
  }

  /** Returns the position of each row in an order that depends only on the draws. */
  private static int[] shuffleRows(double[] draws) {
    // An ordered hash table, which is sparse enough for its runs to be short.
    int slotBits = Integer.SIZE + 1 - Integer.numberOfLeadingZeros(draws.length + 1);
    long[] keys = new long[draws.length];
    int[] slots = new int[(1 << slotBits) + draws.length];
    for (int row = 0; row < draws.length; row++) {
      keys[row] = Hashes.mixBits(Double.doubleToLongBits(draws[row])) >>> 1;
      int entry = row + 1;
      for (int slot = (int) (keys[row] >>> (Long.SIZE - 1 - slotBits)); entry != 0; slot++) {
        int other = slots[slot];
        if (other == 0 || keys[other - 1] > keys[entry - 1]) {
          slots[slot] = entry;
          entry = other;
        }
      }
    }
    int[] positions = new int[draws.length];
    int position = 0;
    for (int entry : slots) {
      if (entry != 0) {
        positions[entry - 1] = position++;
      }
    }
    return positions;
  }

  /** Numbers the values from 1, in the order of their first rows. */
  private static int[] numberValues(long[] codes) {
    int[] firstRows = new int[Integer.highestOneBit(codes.length + 1) * 4];
    int[] ids = new int[codes.length];
    int valueCount = 0;
    for (int row = 0; row < codes.length; row++) {
      if (codes[row] == CodeSource.NULL_CODE) {
        continue;
      }
      int slot = (int) Hashes.mixBits(codes[row]) & (firstRows.length - 1);
      while (firstRows[slot] != 0 && codes[firstRows[slot] - 1] != codes[row]) {
        slot = (slot + 1) & (firstRows.length - 1);
      }
      if (firstRows[slot] == 0) {
        firstRows[slot] = row + 1;
        ids[row] = ++valueCount;
      } else {
        ids[row] = ids[firstRows[slot] - 1];
      }
    }
    return ids;
  }
}
