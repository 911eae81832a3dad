package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.shuffle.protocol.PullSlice;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.engine.shuffle.worker.TaskRecords.PulledBlock;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.rpc.ByteSlice;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a task that lack some fields of their stream. A page never changes, so its holder
 * can send those fields for any record, by its index in the page. Thread-safe.
 */
public final class PartialRecords {
  public final RecordLayout layout;

  private final TaskLoader loader;
  private final StreamInput input;
  private final RecordLayout omittedLayout;
  private final RecordProjection partialProjection;
  private final RecordProjection omittedProjection;
  private final RecordProjection wholeProjection;
  private final AtomicReferenceArray<Block> blocks;

  /** By block, the <em>origin</em> of its first record, and then the number of all records. */
  private final int[] blockStarts;

  private final AtomicLong fetchedBytes = new AtomicLong();

  /** {@code pulled} has partial records, or {@code whole} ones once they are completed. */
  private record Block(PulledBlock pulled, boolean whole) {}

  /**
   * The partial records by key.
   *
   * @param records as {@link TaskRecords#getPartitions} returns them
   * @param origins by partition and record, its index among all records
   * @param hasManyDuplicates whether many records are equal. Only whole ones can be deduplicated.
   */
  public record Partitions(long[][] records, int[][] origins, boolean hasManyDuplicates) {
    /** Returns the origins of {@code rows}, each a partition and then 32 bits of an index. */
    public int[] findOrigins(long[] rows) {
      return Arrays.stream(rows).mapToInt(row -> origins[(int) (row >>> 32)][(int) row]).toArray();
    }
  }

  PartialRecords(
      TaskLoader loader, StreamInput input, RecordLayout layout, List<PulledBlock> pulled) {
    this.loader = loader;
    this.input = input;
    this.layout = layout;
    omittedLayout = input.layout().selectColumns(column -> !layout.hasColumn(column));
    partialProjection = RecordProjection.create(input.layout(), layout);
    omittedProjection = RecordProjection.create(input.layout(), omittedLayout);
    wholeProjection = RecordProjection.create(input.layout(), input.layout());

    blocks = new AtomicReferenceArray<>(pulled.size());
    blockStarts = new int[pulled.size() + 1];
    for (int i = 0; i < pulled.size(); i++) {
      blocks.set(i, new Block(pulled.get(i), /* whole= */ false));
      blockStarts[i + 1] =
          Math.addExact(blockStarts[i], pulled.get(i).records().length() / layout.getByteCount());
    }
  }

  /** Returns the planned bytes of whole records, and of their origins. */
  static long countPlannedBytes(RecordLayout wholeLayout, long recordCount) {
    return (long)
        (recordCount
            * (wholeLayout.getPlannedBytes() + Integer.BYTES / RecordLayout.MEMORY_FACTOR));
  }

  /** Returns the bytes that have been sent for the omitted fields. */
  public long getFetchedBytes() {
    return fetchedBytes.get();
  }

  /** Throws {@code STATE_LOST} once records have been completed. */
  public Partitions partitionRecords(int partitionCount, Compute compute) {
    int[][] origins = new int[partitionCount][];
    StreamInput partialInput =
        new StreamInput(
            input.taskId(), input.streamIndex(), input.key(), layout, input.nullsDistinct());
    long[][] records =
        RecordPartitioner.partitionRecords(
            listRecords(/* whole= */ false), partialInput, partitionCount, compute, origins);
    return new Partitions(
        records, origins, DuplicateRecordFilter.hasManyDuplicates(records, partialInput, compute));
  }

  /**
   * Returns the whole records of {@code origins}, word-aligned and with a word of padding. A
   * failure names the holder that did not answer, if any.
   */
  public long[] fetchRecords(int[] origins) {
    // Each origin is followed by its index in the result.
    long[] sorted = new long[origins.length];
    Arrays.setAll(sorted, i -> (long) origins[i] << 32 | i);
    Arrays.sort(sorted);

    long[] rows = new long[origins.length * input.layout().getWordCount() + 1];
    runForBlocks(block -> {
      int start = findFirst(sorted, (long) blockStarts[block] << 32);
      int end = findFirst(sorted, (long) blockStarts[block + 1] << 32);
      if (start < end) {
        fetchRecords(block, Arrays.copyOfRange(sorted, start, end), rows);
      }
    });
    return rows;
  }

  /** Fetches the omitted fields of all records, and returns the blocks of whole records. */
  public List<ByteSlice> completeBlocks() {
    runForBlocks(this::completeBlock);
    return listRecords(/* whole= */ true);
  }

  private void fetchRecords(int blockIndex, long[] entries, long[] rows) {
    Block block = blocks.get(blockIndex);
    int[] indexes = new int[entries.length];
    Arrays.setAll(indexes, i -> (int) (entries[i] >>> 32) - blockStarts[blockIndex]);
    int[] distinctIndexes = removeRepeats(indexes);
    ByteSlice omitted = block.whole ? null : fetchFields(blockIndex, distinctIndexes);

    for (int i = 0, fetchedIndex = 0; i < entries.length; i++) {
      int rowOffset = (int) entries[i] * input.layout().getWordCount();
      unpackRecord(
          block.whole ? wholeProjection : partialProjection,
          block.pulled.records(),
          indexes[i],
          rows,
          rowOffset);
      if (omitted != null) {
        fetchedIndex += indexes[i] == distinctIndexes[fetchedIndex] ? 0 : 1;
        unpackRecord(omittedProjection, omitted, fetchedIndex, rows, rowOffset);
      }
    }
  }

  private void completeBlock(int blockIndex) {
    Block block = blocks.get(blockIndex);
    if (block.whole) {
      return;
    }

    ByteSlice omitted = fetchFields(blockIndex, null);
    int count = countRecords(blockIndex);
    ByteSlice records = ByteSlice.allocate(Math.multiplyExact(count, wholeProjection.recordBytes));
    long[] row = new long[input.layout().getWordCount()];
    for (int i = 0; i < count; i++) {
      unpackRecord(partialProjection, block.pulled.records(), i, row, 0);
      unpackRecord(omittedProjection, omitted, i, row, 0);
      wholeProjection.packRecord(row, 0, records.data(), i * wholeProjection.recordBytes);
    }

    PulledBlock whole = new PulledBlock(block.pulled.holderId(), block.pulled.request(), records);
    blocks.set(blockIndex, new Block(whole, /* whole= */ true));
  }

  /** Returns the omitted fields of the records at {@code indexes} of a block, or of all. */
  private ByteSlice fetchFields(int blockIndex, int @Nullable [] indexes) {
    PulledBlock pulled = blocks.get(blockIndex).pulled;
    List<PullSlice.Block> reply =
        loader
            .pullPage(pulled.holderId(), pulled.request().selectRecords(omittedLayout, indexes))
            .blocks();

    long expectedBytes =
        (long) (indexes == null ? countRecords(blockIndex) : indexes.length)
            * omittedProjection.recordBytes;
    if (reply.size() != 1 || reply.getFirst().records().length() != expectedBytes) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "Worker %s has not sent the expected %d bytes of omitted fields for task %d"
              .formatted(pulled.holderId(), expectedBytes, input.taskId()));
    }

    fetchedBytes.addAndGet(expectedBytes + (indexes == null ? 0 : Integer.BYTES * indexes.length));
    return reply.getFirst().records();
  }

  private List<ByteSlice> listRecords(boolean whole) {
    List<Block> current = IntStream.range(0, blocks.length()).mapToObj(blocks::get).toList();
    if (current.stream().anyMatch(block -> block.whole != whole)) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "Another request has completed the records of task " + input.taskId());
    }
    return current.stream().map(block -> block.pulled.records()).toList();
  }

  private int countRecords(int blockIndex) {
    return blockStarts[blockIndex + 1] - blockStarts[blockIndex];
  }

  private void runForBlocks(IntConsumer action) {
    Futures.runForEach(
        IntStream.range(0, blocks.length()).boxed().toList(),
        TaskLoader.CONCURRENT_PULL_COUNT,
        action::accept);
  }

  private static void unpackRecord(
      RecordProjection projection, ByteSlice records, int index, long[] rows, int rowOffset) {
    projection.unpackRecord(
        records.data(), records.offset() + index * projection.recordBytes, rows, rowOffset);
  }

  private static int[] removeRepeats(int[] sorted) {
    return IntStream.range(0, sorted.length)
        .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
        .map(i -> sorted[i])
        .toArray();
  }

  /** Returns the index of the first of the distinct {@code sorted} that reaches {@code key}. */
  private static int findFirst(long[] sorted, long key) {
    int index = Arrays.binarySearch(sorted, key);
    return index < 0 ? ~index : index;
  }
}
