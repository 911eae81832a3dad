package dev.keymine.engine.shuffle.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.runtime.ScratchFile;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.engine.shuffle.protocol.SampleRows;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.SetList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The codes of a uniform sample of the rows. It plans the search, and never proves that an item
 * holds.
 */
public final class RowSample implements CodeSource {
  private static final int MIN_ROW_COUNT = 2048;
  private static final int ROWS_PER_SAMPLED_ROW = 32;

  /** The memory for each sampled code: its reply, its copies and its {@link Frequencies}. */
  private static final int BYTES_PER_CODE = 4 * Long.BYTES;

  /** A bucket with this many sampled rows more than expected holds a frequent value. */
  private static final int MIN_SIGNIFICANT_ROW_COUNT = 8;

  /** Values of this share of the limit are heavy if together they overfill a bucket. */
  private static final double MIN_COLLIDING_SHARE = 0.25;

  /** By table column, the {@code rowCount} uniform rows, and then the pairs of adjacent rows. */
  private final IntFunction<long[]> codesByColumn;

  private final int[] sampledColumnIndexes;
  private final int rowCount;
  private final int adjacentPairCount;
  private final ClusterSession session;

  /** Null if the columns are in memory. */
  private final @Nullable ScratchFile file;

  private RowSample(
      IntFunction<long[]> codesByColumn,
      int[] sampledColumnIndexes,
      int rowCount,
      int adjacentPairCount,
      ClusterSession session,
      @Nullable ScratchFile file) {
    this.adjacentPairCount = adjacentPairCount;
    this.codesByColumn = codesByColumn;
    this.sampledColumnIndexes = sampledColumnIndexes;
    this.rowCount = rowCount;
    this.session = session;
    this.file = file;
  }

  /** Samples the table columns {@code columnIndexes}, within {@code memoryBytes}. */
  public static RowSample collectSample(
      ClusterSession session, int[] columnIndexes, long memoryBytes) {
    long rowCapacity = memoryBytes / ((long) BYTES_PER_CODE * columnIndexes.length);
    return fetchRows(session, columnIndexes, Math.min(computeFullRowCount(session), rowCapacity));
  }

  /**
   * Returns the <em>full</em> sample of the same columns, whose rows depend on the snapshot alone.
   * That is this sample, unless {@code memoryBytes} has limited it. Otherwise the columns are
   * fetched in batches of {@code memoryBytes}, and stay on disk until {@link #releaseStorage}.
   *
   * @param memoryBytes as given to {@link #collectSample}
   * @throws dev.keymine.common.KeymineException {@code DISK_FULL} if the columns cannot be written
   */
  public RowSample collectFullSample(long memoryBytes) {
    long targetRowCount = computeFullRowCount(session);
    int columnCount = sampledColumnIndexes.length;
    long columnCapacity = memoryBytes / (BYTES_PER_CODE * Math.max(1, targetRowCount));
    if (columnCapacity >= columnCount) {
      return this;
    }
    int batchSize = (int) Math.max(1, columnCapacity);
    ScratchFile target = new ScratchFile(session.context.disk());
    Map<Integer, Long> offsetsByColumn = new HashMap<>();
    try {
      int fullRowCount = 0;
      int fullPairCount = 0;
      for (int start = 0; start < columnCount; start += batchSize) {
        int[] batchIndexes =
            Arrays.copyOfRange(
                sampledColumnIndexes, start, Math.min(columnCount, start + batchSize));
        // The rate alone selects the rows, so every batch has the same ones.
        RowSample batch = fetchRows(session, batchIndexes, targetRowCount);
        for (int columnIndex : batchIndexes) {
          long[] codes = batch.readColumn(columnIndex);
          ByteBuffer bytes = ByteBuffer.allocate(codes.length * Long.BYTES);
          bytes.asLongBuffer().put(codes);
          offsetsByColumn.put(columnIndex, target.appendBytes(bytes.array()));
        }
        fullRowCount = batch.rowCount;
        fullPairCount = batch.adjacentPairCount;
      }
      session.statistics.addCount("spilled_sample_columns", columnCount);
      int codeCount = fullRowCount + 2 * fullPairCount;
      IntFunction<long[]> readColumn =
          columnIndex -> {
            long offset = Objects.requireNonNull(offsetsByColumn.get(columnIndex));
            long[] codes = new long[codeCount];
            ByteBuffer.wrap(target.readBytes(offset, codeCount * Long.BYTES))
                .asLongBuffer()
                .get(codes);
            return codes;
          };
      return new RowSample(
          readColumn, sampledColumnIndexes, fullRowCount, fullPairCount, session, target);
    } catch (RuntimeException | Error e) {
      target.close();
      throw e;
    }
  }

  /** Frees the disk space of a result of {@link #collectFullSample}. */
  public void releaseStorage() {
    if (file != null) {
      file.close();
    }
  }

  private static long computeFullRowCount(ClusterSession session) {
    return Math.min(
        session.config.sampleRowCount(),
        Math.max(MIN_ROW_COUNT, session.rowCount / ROWS_PER_SAMPLED_ROW));
  }

  private static RowSample fetchRows(
      ClusterSession session, int[] columnIndexes, long targetRowCount) {
    double rate = (double) Math.max(1, targetRowCount) / session.rowCount;
    List<SampleRows.Reply> replies =
        session.stages.queryTable(shardIndexes ->
            new SampleRows(
                session.tag, session.table.getDataId(), shardIndexes, columnIndexes, rate));
    // The order of the rows must not depend on which worker holds a shard.
    List<SampleRows.ChunkSample> chunks = new ArrayList<>();
    replies.forEach(reply -> chunks.addAll(reply.chunks()));
    chunks.sort(
        Comparator.comparingInt(SampleRows.ChunkSample::shardIndex)
            .thenComparingLong(SampleRows.ChunkSample::firstRow));
    SetList rows = new SetList(columnIndexes.length);
    for (SampleRows.ChunkSample chunk : chunks) {
      rows.addAll(chunk.codes(), chunk.codes()[0].length);
    }
    int rowCount = rows.size();
    Map<Integer, SetList> adjacentRowsByShard = new TreeMap<>();
    for (SampleRows.ChunkSample chunk : chunks) {
      adjacentRowsByShard
          .computeIfAbsent(chunk.shardIndex(), _ -> new SetList(columnIndexes.length))
          .addAll(chunk.adjacentCodes(), chunk.adjacentCodes()[0].length);
    }
    for (SetList adjacentRows : adjacentRowsByShard.values()) {
      rows.addAll(adjacentRows.getWords(), adjacentRows.size() / 2 * 2);
    }
    long[][] codes = rows.toArrays();
    long[][] codesByColumn = new long[session.table.getEncoding().columns().size()][];
    for (int i = 0; i < columnIndexes.length; i++) {
      codesByColumn[columnIndexes[i]] = codes[i];
    }
    return new RowSample(
        column -> codesByColumn[column],
        columnIndexes,
        rowCount,
        (rows.size() - rowCount) / 2,
        session,
        null);
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public long[] readColumn(int columnIndex) {
    return codesByColumn.apply(columnIndex);
  }

  /** Counts the repeated values of some table columns. */
  public Frequencies countValues(int... columnIndexes) {
    int[] codeBits = new int[columnIndexes.length];
    Arrays.fill(codeBits, Long.SIZE);
    long[] keys = new long[rowCount];
    boolean[] hasNull = session.options.nullsDistinct() ? new boolean[rowCount] : null;
    new ShuffleKey(columnIndexes, codeBits, Long.SIZE, 1).computeKeys(this, keys, hasNull);
    return Frequencies.countValues(keys, hasNull);
  }

  /**
   * Returns the word-major agree sets of the first {@code pairCount} pairs of rows. Bit {@code i +
   * 1} stands for the table column {@code columnIndexes[i]}.
   */
  public Witnesses compareRows(
      int[] columnIndexes,
      int[] digestColumnIndexes,
      int[] firstRows,
      int[] secondRows,
      int pairCount) {
    return Witnesses.compareRows(
        CodeSource.gather(this::readColumn, firstRows, pairCount),
        CodeSource.gather(this::readColumn, secondRows, pairCount),
        columnIndexes,
        digestColumnIndexes,
        session.options.nullsDistinct());
  }

  /** As {@link #compareRows}, for the sampled pairs of adjacent rows. */
  public Witnesses compareAdjacentRows(int[] columnIndexes, int[] digestColumnIndexes) {
    int[] firstRows = new int[adjacentPairCount];
    int[] secondRows = new int[adjacentPairCount];
    for (int i = 0; i < adjacentPairCount; i++) {
      firstRows[i] = rowCount + 2 * i;
      secondRows[i] = firstRows[i] + 1;
    }
    return compareRows(
        columnIndexes, digestColumnIndexes, firstRows, secondRows, adjacentPairCount);
  }

  /** Returns a few thousand of the sampled rows that pass {@code scope}. */
  public RowSample selectRows(List<BucketFilter> scope) {
    return selectRows(scope, MIN_ROW_COUNT);
  }

  /** Returns at most {@code maxRowCount} of the sampled rows that pass {@code scope}. */
  public RowSample selectRows(List<BucketFilter> scope, int maxRowCount) {
    boolean[] excluded =
        findExcludedRows(
            new ShuffleKey(new int[0], new int[0], 0, 0),
            scope,
            /* nullsDistinct= */ false,
            new long[rowCount]);
    int[] rows = IntStream.range(0, rowCount).filter(row -> !excluded[row]).toArray();
    int stride = 1 + rows.length / maxRowCount;
    long[][] selected = new long[session.table.getEncoding().columns().size()][];
    for (int column : sampledColumnIndexes) {
      long[] codes = readColumn(column);
      selected[column] = new long[rows.length / stride];
      Arrays.setAll(selected[column], i -> codes[rows[i * stride]]);
    }
    return new RowSample(
        column -> selected[column], sampledColumnIndexes, rows.length / stride, 0, session, null);
  }

  /**
   * Returns the keys under {@code valueKey} without which no frequent values give a bucket of
   * {@code routeKey} more than {@code rowLimit} rows. Both keys have the same columns.
   *
   * @param selectsKey tests a route key; the values that it rejects are never heavy
   */
  public long[] findHeavyKeys(
      ShuffleKey valueKey,
      ShuffleKey routeKey,
      List<BucketFilter> scope,
      int bucketCount,
      LongPredicate selectsKey,
      double rowLimit) {
    long[] values = new long[rowCount];
    boolean[] excluded = findExcludedRows(valueKey, scope, session.options.nullsDistinct(), values);
    Frequencies frequencies = Frequencies.countValues(values, excluded);
    int[] counts = frequencies.countEqualRows();
    long[] keys = new long[rowCount];
    routeKey.computeKeys(this, keys, null);
    double scale = (double) session.rowCount / Math.max(1, rowCount);
    double[] bucketRowCounts = new double[bucketCount];
    LongStream.Builder heavyKeys = LongStream.builder();
    for (int row = 0; row < rowCount; row++) {
      double valueRowCount = counts[row] * scale;
      // A value that was sampled once may be unique.
      if (frequencies.occurrences()[row] == 1
          && valueRowCount > MIN_COLLIDING_SHARE * rowLimit
          && selectsKey.test(keys[row])) {
        int bucket = routeKey.getBucket(keys[row], bucketCount);
        if (bucketRowCounts[bucket] + valueRowCount > rowLimit) {
          heavyKeys.add(values[row]);
        } else {
          bucketRowCounts[bucket] += valueRowCount;
        }
      }
    }
    return heavyKeys.build().toArray();
  }

  /** Returns, by sampled row, whether a stream with this key and scope leaves it out. */
  private boolean[] findExcludedRows(
      ShuffleKey key, List<BucketFilter> scope, boolean nullsDistinct, long[] keys) {
    boolean[] excluded = new boolean[rowCount];
    for (BucketFilter filter : scope) {
      filter.key().computeKeys(this, keys, null);
      for (int row = 0; row < rowCount; row++) {
        excluded[row] |= !filter.acceptsKey(keys[row]);
      }
    }
    key.computeKeys(this, keys, nullsDistinct ? excluded : null);
    return excluded;
  }

  /**
   * Estimates the rows of each bucket: frequent values by their counts, and the rest as uniform.
   */
  public double[] estimateBucketRowCounts(
      ShuffleKey key, List<BucketFilter> scope, int bucketCount) {
    return estimateBucketRowCounts(key, scope, bucketCount, _ -> true, 1);
  }

  /** The same for a stream that sends the rows with a NULL in {@code key} under any NULL mode. */
  public double[] estimateBucketRowCountsWithNulls(
      ShuffleKey key, List<BucketFilter> scope, int bucketCount) {
    return estimateBucketRowCounts(
        key, scope, /* nullsDistinct= */ false, bucketCount, _ -> true, 1);
  }

  /**
   * The same, if only {@code otherRowShare} of the rows are sent whose key {@code selectsKey}
   * rejects.
   */
  public double[] estimateBucketRowCounts(
      ShuffleKey key,
      List<BucketFilter> scope,
      int bucketCount,
      LongPredicate selectsKey,
      double otherRowShare) {
    return estimateBucketRowCounts(
        key, scope, session.options.nullsDistinct(), bucketCount, selectsKey, otherRowShare);
  }

  private double[] estimateBucketRowCounts(
      ShuffleKey key,
      List<BucketFilter> scope,
      boolean nullsDistinct,
      int bucketCount,
      LongPredicate selectsKey,
      double otherRowShare) {
    long[] keys = new long[rowCount];
    boolean[] excluded = findExcludedRows(key, scope, nullsDistinct, keys);
    double scale = (double) session.rowCount / Math.max(1, rowCount);
    int[] previousRows = Frequencies.countValues(keys, excluded).previousRows();
    int[] valueRowCounts = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      valueRowCounts[row] = excluded[row] ? 0 : 1;
      if (previousRows[row] >= 0) {
        valueRowCounts[row] += valueRowCounts[previousRows[row]];
        valueRowCounts[previousRows[row]] = 0;
      }
    }
    double[] rowCounts = new double[bucketCount];
    // Every bucket may have rows that the sample missed, so none is estimated to be empty.
    double uniformRowCount = Math.min(scale, 1 + session.rowCount / 1024.0);
    for (int row = 0; row < rowCount; row++) {
      double sentRowCount =
          valueRowCounts[row] * scale * (selectsKey.test(keys[row]) ? 1 : otherRowShare);
      if (valueRowCounts[row] >= Math.min(MIN_SIGNIFICANT_ROW_COUNT, scale)) {
        rowCounts[key.getBucket(keys[row], bucketCount)] += sentRowCount;
      } else {
        uniformRowCount += sentRowCount;
      }
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      rowCounts[bucket] += uniformRowCount / bucketCount;
    }
    return rowCounts;
  }
}
