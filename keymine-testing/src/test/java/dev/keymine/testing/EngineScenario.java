package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.driver.SearchConfig.ShuffleMode;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.kernel.region.KernelSelector;
import dev.keymine.kernel.region.RoundLimits;
import dev.keymine.kernel.region.SearchKernel;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.model.ResultReader;
import dev.keymine.rpc.Routing;
import dev.keymine.storage.spi.CsvDialect.Escape;
import dev.keymine.storage.spi.CsvDialect.LayoutRows;
import dev.keymine.storage.spi.CsvDialect.Quote;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.testing.reference.Item;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The settings of one run of the engine that must not change its result. An even {@code shardCount}
 * also selects two-hop routing. Workers alternate between the scalar and the vector kernel, and
 * {@code reducerCount} selects that of the first.
 */
record EngineScenario(
    int workerCount,
    int shardCount,
    int reducerCount,
    int hashBits,
    boolean persistCache,
    SearchConfig search) {
  static final long MEMORY_BYTES = 256L << 20;
  static final InputOptions CSV_OPTIONS =
      new InputOptions(
          ",",
          true,
          0,
          null,
          Quote.DOUBLE,
          Escape.NONE,
          0,
          null,
          LayoutRows.KEEP,
          TableOptions.DEFAULT);

  /** Draws thresholds so small that a table of a few times {@code scale} rows crosses them. */
  static EngineScenario drawScenario(SplittableRandom random, ShuffleMode mode, long scale) {
    SearchConfig defaults = SearchConfig.DEFAULT;
    int sampleRowCount = chooseElement(random, 1, 8, 32, 128, defaults.sampleRowCount());
    int batchSize = chooseElement(random, 1, 3, 16, defaults.maxBatchSize());
    int witnessBudget = chooseElement(random, 1, 2, 16, defaults.witnessBudget());
    long maxWaveBytes =
        chooseElement(
            random, 16 * scale, 64 * scale, 256 * scale, 2048 * scale, defaults.maxWaveBytes());
    long minHeavyRowCount = chooseElement(random, 2L, 4L, 16L, defaults.minHeavyRowCount());
    SearchConfig search =
        SearchConfig.builder()
            .setSampleRowCount(sampleRowCount)
            .setWitnessRowCount(sampleRowCount == 8 ? 8 : defaults.witnessRowCount())
            .setMaxBatchSize(batchSize)
            .setMaxRegionItemCount(batchSize == 3 ? 64 * scale : defaults.maxRegionItemCount())
            .setWitnessBudget(witnessBudget)
            .setMaxWaveBytes(maxWaveBytes)
            .setMinHeavyRowCount(minHeavyRowCount)
            .setMaxGroupRowCount(
                minHeavyRowCount <= 16 ? 4 * minHeavyRowCount : defaults.maxGroupRowCount())
            .setMinNearRuleRowCount(sampleRowCount == 8 ? defaults.minNearRuleRowCount() : 0)
            .setForcesNearRuleRegions(witnessBudget != 2)
            .setMaxConflictCount(chooseElement(random, 1, 4, defaults.maxConflictCount()))
            .setMinPilotBytes(chooseElement(random, 1L, 256L, defaults.minPilotBytes()))
            .setShortJobWorkPerThread(
                batchSize == 16 ? 0 : batchSize == 3 ? 20_000 : defaults.shortJobWorkPerThread())
            .setOverlapsBoundedPass(witnessBudget != 16)
            .setShuffleMode(mode)
            .setForcesNewRowChecks(sampleRowCount != 128)
            .setForcesPartialRecords(batchSize != 1)
            .setMinCompressedRowCount(witnessBudget == 1 ? defaults.minCompressedRowCount() : 0)
            .setBaselinePageSetCount(sampleRowCount)
            .setValidation(
                new RoundLimits(
                    chooseElement(random, 2, 16, 4096),
                    chooseElement(random, 2, 4, 32),
                    chooseElement(random, 0, 0, 64, 512, 4096, 1 << 30),
                    /* forcesScreens= */ sampleRowCount == 128))
            .setCheckpointInterval(
                chooseElement(random, Duration.ZERO, defaults.checkpointInterval()))
            .setMaxUnpackedSetCount(
                sampleRowCount == 32
                    ? 2
                    : sampleRowCount == 1 ? 16 : defaults.maxUnpackedSetCount())
            .setMaxIndexedSetCount(witnessBudget == 2 ? 0 : defaults.maxIndexedSetCount())
            .setStragglerMargin( // A negative margin races the last task of every step.
                sampleRowCount <= 8 ? Duration.ofDays(-1) : defaults.stragglerMargin())
            .build();
    return new EngineScenario(
        random.nextInt(1, 6),
        random.nextInt(1, 8),
        random.nextInt(6),
        chooseElement(random, 2, 8, 8, 64),
        random.nextInt(8) == 0,
        search);
  }

  /** Returns thresholds that a table of tens of thousands of rows crosses. */
  static SearchConfig createMediumConfig(ShuffleMode mode) {
    return SearchConfig.builder()
        .setSampleRowCount(2048)
        .setMaxBatchSize(1 << 14)
        .setWitnessBudget(256)
        .setMaxWaveBytes(256 << 10)
        .setMinHeavyRowCount(64)
        .setMaxGroupRowCount(4096)
        .setMaxConflictCount(256)
        .setMinPilotBytes(64 << 10)
        .setMinCompressedRowCount(0)
        .setShuffleMode(mode)
        .setMaxUnpackedSetCount(1024)
        .build();
  }

  static JobOptions drawOptions(SplittableRandom random, int reducerCount) {
    return new JobOptions(
        chooseElement(random, -1, -1, -1, 3, 4),
        0,
        List.of(),
        List.of(),
        random.nextInt(8) == 0,
        random.nextInt(4) == 0,
        JobOptions.Priority.NORMAL,
        reducerCount);
  }

  @SafeVarargs
  static <T> T chooseElement(SplittableRandom random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  LocalEngine startEngine(Path directory) {
    return startEngine(directory, MEMORY_BYTES);
  }

  LocalEngine startEngine(Path directory, long driverMemoryBytes) {
    List<EngineConfig> configs =
        IntStream.range(0, workerCount)
            .mapToObj(i ->
                new EngineConfig(
                    "worker-" + i,
                    1 + i % 2,
                    MEMORY_BYTES,
                    directory.resolve("cache-" + i),
                    Long.MAX_VALUE,
                    persistCache,
                    hashBits,
                    shardCount % 2 == 0 ? Routing.TWO_HOP : Routing.DIRECT,
                    EngineConfig.DEFAULT_COPY_DELAY))
            .toList();
    LocalEngine engine = new LocalEngine(configs, driverMemoryBytes, (_, transport) -> transport);
    // A worker loads the vector kernel only after more work than these tables need.
    SearchKernel vectorKernel = KernelSelector.loadVectorKernel();
    for (int i = 0; i < workerCount; i++) {
      if ((i + reducerCount) % 2 == 0 && vectorKernel.isSupported()) {
        engine.getWorkers().get(i).getContext().kernels().setKernel(vectorKernel);
      }
    }
    return engine;
  }

  Snapshot createSnapshot(
      LocalEngine engine, RandomTable table, Path directory, SplittableRandom random)
      throws IOException {
    List<String> paths =
        table.writeShards(directory, shardCount, random).stream().map(Path::toString).toList();
    return engine.createSnapshot("table", paths, CSV_OPTIONS);
  }

  /** Returns the result's lines in canonical format. */
  static List<String> listItems(ProfileResult result) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (ResultReader reader = ResultReader.of(result)) {
      ResultFormat.CANONICAL.write(reader, FormatOptions.DEFAULT, output);
    }
    return output.toString(StandardCharsets.UTF_8).lines().toList();
  }

  static void assertDistinctCount(
      LhsStatistics statistics, ProfileResult result, RandomTable table, String description) {
    List<Integer> lhs =
        Arrays.stream(statistics.classIndexes())
            .mapToObj(index -> result.columnClasses().get(index)[0])
            .toList();
    assertThat(statistics.distinctCount())
        .as("distinct values of " + lhs + ": " + description)
        .isEqualTo(RandomTable.groupRows(table.rows(), lhs, result.nullsDistinct()).size());
  }

  /**
   * Returns the {@code items} of the reference up to {@code maxLevel}, as {@link #listItems} does.
   */
  static List<String> listLevels(List<Item> items, int maxLevel) {
    return items.stream()
        .filter(item -> item.lhs().size() <= maxLevel)
        .map(Item::toString)
        .toList();
  }
}
