package dev.keymine.engine.encoding.staging;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ComputePool;
import dev.keymine.common.Futures;
import dev.keymine.engine.encoding.store.BlockCache;
import dev.keymine.engine.encoding.store.CacheDirectory;
import dev.keymine.engine.encoding.values.ColumnSummary.Form;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.file.SharedDisk;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardStagerTest {
  private static final int ROW_COUNT = 60_000;
  private static final int THREAD_COUNT = 4;
  private static final long MEMORY_BYTES = 1L << 30;

  @TempDir Path directory;

  /** The empty string stands for NULL. */
  private record Column(Form expectedForm, List<String> values) {
    Column(Form expectedForm, IntFunction<String> generator) {
      this(expectedForm, IntStream.range(0, ROW_COUNT).mapToObj(generator).toList());
    }
  }

  private static List<Column> createColumns(SplittableRandom random) {
    return List.of(
        // Values that differ only in their length or their last byte, around every word boundary.
        new Column(Form.VALUES, _ -> "a".repeat(random.nextInt(33))),
        new Column(Form.VALUES, i -> i < 5000 ? "z" : "z" + "\0".repeat(random.nextInt(20))),
        new Column(Form.VALUES, _ -> "b".repeat(random.nextInt(32)) + random.nextInt(10)),
        new Column(Form.VALUES, i -> i % 7 == 0 ? "" : "c".repeat(40) + i / 5 % 300),
        new Column(Form.VALUES, _ -> Integer.toString(random.nextInt(6000), 36)),
        new Column(Form.TEMPLATES, _ -> random.nextInt(1 << 20) / 100.0 + ""),
        new Column(Form.TEMPLATES, i -> i % 9 == 0 ? "" : "-" + random.nextLong(1L << 45)),
        // One template, but for rare bytes next to the digits in ASCII.
        new Column(
            Form.TEMPLATES,
            i ->
                "2024-01-01 %08d%c"
                    .formatted(i, i % 997 == 0 ? "/:?".charAt(i % 3) : '0' + i % 10)),
        new Column(Form.TEMPLATES, i -> "%020d".formatted(i * 1_000_000_007L * 1001)),
        new Column(Form.TEMPLATES, i -> "d".repeat(30 + i / 3 % 5) + i / 3),
        new Column(Form.RAW, i -> i % 5 == 0 ? "" : Long.toString(random.nextLong(), 36)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresEveryValueThatThreadsStagedConcurrently(boolean indexed) throws IOException {
    List<Column> columns = createColumns(new SplittableRandom(1));
    StagedShard shard = stageColumns(columns, indexed);

    for (int i = 0; i < columns.size(); i++) {
      Column expected = columns.get(i);
      assertThat(restoreColumn(shard, i)).as("columnIndex=%d", i).isEqualTo(expected.values());
      assertThat(shard.getColumn(i).getSummary().form())
          .isEqualTo(
              indexed && expected.expectedForm() == Form.RAW
                  ? Form.TEMPLATES
                  : expected.expectedForm());
      assertThat(shard.getColumn(i).getSummary().nullCount())
          .isEqualTo(expected.values().stream().filter(String::isEmpty).count());
    }
  }

  @Test
  void admitsASplitWhileAnotherAccountHasAllItsPermits() {
    SplitScheduler scheduler = new SplitScheduler(new MemoryPool(1L << 30), THREAD_COUNT);
    for (int i = 0; i <= THREAD_COUNT; i++) {
      var _ = scheduler.admitSplit("analyst", 0);
    }

    assertThat(
            CompletableFuture.supplyAsync(
                () -> scheduler.admitSplit("nightly", 0), Thread::startVirtualThread))
        .succeedsWithin(Duration.ofMinutes(1));
  }

  /** Each file in turn has a split on every thread, and then waits for its next read. */
  @Test
  void boundsTheBuffersOfAllOpenFilesByTheThreadCount() {
    MemoryPool pool = new MemoryPool(MEMORY_BYTES);
    BlockCache cache =
        new BlockCache(pool, new CacheDirectory(new SharedDisk(directory), MEMORY_BYTES));
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    List<CompletableFuture<StagedShard>> scans = new ArrayList<>();
    SplitScheduler scheduler = new SplitScheduler(pool, THREAD_COUNT);
    try (ComputePool threads = new ComputePool(THREAD_COUNT)) {
      try {
        for (int fileIndex = 0; fileIndex < 12; fileIndex++) {
          ShardStager stager =
              new ShardStager(
                  TableSchema.ofParquet(List.of()),
                  new int[0],
                  ValueHasher.withBits(64),
                  cache.createScratchStore(),
                  new MemoryAccount(pool),
                  MEMORY_BYTES / 8,
                  () -> false);
          ConcurrentSplitReader reader = new ConcurrentSplitReader(resumed);
          scans.add(
              CompletableFuture.supplyAsync(
                  () ->
                      stager.stageShard(
                          reader, threads.getShare("test", 1, true), "test", scheduler),
                  Thread::startVirtualThread));
          waitUntil(() -> reader.barrier.getPhase() == 1);
        }

        // A compute thread takes its next task only after it has returned its stager.
        Phaser barrier = new Phaser(THREAD_COUNT);
        threads
            .getShare("test", 1, true)
            .runAll(THREAD_COUNT, _ -> barrier.arriveAndAwaitAdvance());
        assertThat(List.of(scheduler))
            .flatExtracting("idleStagers")
            .as("idle stagers of all open files")
            .hasSize(THREAD_COUNT);
      } finally {
        resumed.complete(true);
        scans.forEach(Futures::await);
      }
    }
  }

  /** With one thread, each split of one file retires the stager of the other. */
  @Test
  void keepsTheStatisticsOfFilesThatShareAStager() throws IOException {
    List<Column> columns = createColumns(new SplittableRandom(2));
    Path file = directory.resolve("table.csv");
    TableSchema schema = writeTable(file, columns);
    MemoryPool pool = new MemoryPool(MEMORY_BYTES);
    SplitScheduler scheduler = new SplitScheduler(pool, 1);
    List<StagedShard> shards;
    try (ComputePool threads = new ComputePool(1)) {
      shards =
          Futures.mapConcurrently(
              List.of(false, false, true),
              3,
              indexed -> stageFile(file, schema, indexed, pool, threads, scheduler));
    }

    for (StagedShard shard : shards) {
      for (int i = 0; i < columns.size(); i++) {
        List<String> expected = columns.get(i).values();
        assertThat(restoreColumn(shard, i)).isEqualTo(expected);
        assertThat(shard.getColumn(i).getSummary().valueBytes())
            .isEqualTo(expected.stream().mapToLong(String::length).sum());
      }
    }
  }

  /** Has {@code THREAD_COUNT} empty splits, none of which ends before all have started. */
  private static final class ConcurrentSplitReader implements ShardReader {
    private final Phaser barrier = new Phaser(THREAD_COUNT);
    private final CompletableFuture<Boolean> resumed;
    private int splitCount;

    ConcurrentSplitReader(CompletableFuture<Boolean> resumed) {
      this.resumed = resumed;
    }

    @Override
    public @Nullable Split readSplit() {
      int index = splitCount++;
      if (index >= THREAD_COUNT) {
        var _ = Futures.await(resumed);
        return null;
      }
      return new Split() {
        @Override
        public int getIndex() {
          return index;
        }

        @Override
        public void parse(Consumer<RowBatch> consumer) {
          barrier.arriveAndAwaitAdvance();
        }
      };
    }

    @Override
    public long getSizeBytes() {
      return 0;
    }

    @Override
    public String getChecksum() {
      return "";
    }

    @Override
    public void close() {}
  }

  private StagedShard stageColumns(List<Column> columns, boolean indexed) throws IOException {
    Path file = directory.resolve("table.csv");
    TableSchema schema = writeTable(file, columns);
    MemoryPool pool = new MemoryPool(MEMORY_BYTES);
    try (ComputePool threads = new ComputePool(THREAD_COUNT)) {
      return stageFile(
          file, schema, indexed, pool, threads, new SplitScheduler(pool, THREAD_COUNT));
    }
  }

  private static TableSchema writeTable(Path file, List<Column> columns) throws IOException {
    int[] columnIndexes = IntStream.range(0, columns.size()).toArray();
    List<String> lines = new ArrayList<>();
    lines.add(String.join(",", IntStream.of(columnIndexes).mapToObj(i -> "name" + i).toList()));
    Files.write(file, lines, ISO_8859_1);
    TableSchema schema =
        Objects.requireNonNull(ShardReaders.inferSchema(file, InputOptions.DEFAULT));
    for (int i = 0; i < ROW_COUNT; i++) {
      int rowIndex = i;
      lines.add(String.join(",", columns.stream().map(c -> c.values().get(rowIndex)).toList()));
    }
    Files.write(file, lines, ISO_8859_1);
    return schema;
  }

  private StagedShard stageFile(
      Path file,
      TableSchema schema,
      boolean indexed,
      MemoryPool pool,
      ComputePool threads,
      SplitScheduler scheduler) {
    int[] columnIndexes = IntStream.range(0, schema.columns().size()).toArray();
    EngineConfig config =
        new EngineConfig("w", THREAD_COUNT, MEMORY_BYTES, directory, MEMORY_BYTES, false, 64);
    try (ShardReader reader =
        ShardReaders.open(file, schema, new SplitSizing(THREAD_COUNT, 64 << 10))) {
      return new ShardStager(
              schema,
              columnIndexes,
              ValueHasher.withBits(64),
              new BlockCache(
                      pool,
                      new CacheDirectory(
                          new SharedDisk(config.cacheDirectory()), config.cacheBytes()))
                  .createScratchStore(),
              new MemoryAccount(pool),
              MEMORY_BYTES / 8,
              () -> false)
          .stageShard(
              indexed ? new IndexedReader(reader) : reader,
              threads.getShare("test", 1, true),
              "test",
              scheduler);
    }
  }

  private static List<String> restoreColumn(StagedShard shard, int columnIndex) {
    ValueBuffer buffer = new ValueBuffer(0, 0);
    for (StagedShard.Chunk chunk : shard.chunks()) {
      for (StagedRows rows : chunk.rowRanges()) {
        for (StagedBlock block : rows.readColumn(columnIndex, shard.store())) {
          shard.getColumn(columnIndex).restoreValues(block, buffer);
        }
      }
    }
    ColumnValues.Bytes values = buffer.getValues();
    return IntStream.range(0, buffer.getCount())
        .mapToObj(i ->
            new String(
                values.data(), values.starts()[i], Math.max(0, values.lengths()[i]), ISO_8859_1))
        .toList();
  }
}
