package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.keymine.api.PartialReason;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.reference.ReferenceProfiler;
import dev.keymine.testsupport.SmallDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder whose outputs exceed its memory for them, and whose file system is nearly full. */
class FullDiskStagesTest {
  private static final int DISK_MEBIBYTES = 64;
  private static final int COLUMN_COUNT = 12;
  private static final int VALUE_COUNT = 8;
  private static final int BLOCK_ROW_COUNT = 64;

  /** A holder's output of one pivot then has about 13 MB, of which 11 MB fit its memory. */
  private static final int BLOCK_COUNT = 17_000;

  private static final long MEMORY_BYTES = 32 << 20;

  @ParameterizedTest
  @ValueSource(classes = {RoomForOneStage.class, RoomForNoStage.class})
  void endsAsPartialOnlyIfASingleStageDoesNotFit(Class<?> mainClass, @TempDir Path directory)
      throws Exception {
    SmallDisk.runMain(
        mainClass,
        Files.createDirectory(directory.resolve(FaultyCluster.getWorkerId(1))),
        DISK_MEBIBYTES);
  }

  static final class RoomForOneStage {
    private RoomForOneStage() {}

    public static void main(String[] arguments) throws IOException {
      JobOutcome outcome = runJob(Path.of(arguments[0]), 9 << 20);

      assertThat(outcome.partialReason()).isNull();
      assertThat(outcome.statistics().counters()).containsKey("full_disk_retries");
    }
  }

  static final class RoomForNoStage {
    private RoomForNoStage() {}

    public static void main(String[] arguments) throws IOException {
      JobOutcome outcome = runJob(Path.of(arguments[0]), 256 << 10);

      assertThat(outcome.partialReason()).isEqualTo(PartialReason.DISK_FULL);
    }
  }

  /** Returns an outcome whose checked levels equal the reference. */
  private static JobOutcome runJob(Path disk, int freeBytes) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    RandomTable block =
        new RandomTable(
            COLUMN_COUNT,
            Stream.generate(() ->
                    random.ints(COLUMN_COUNT, 0, VALUE_COUNT).mapToObj(Integer::toString).toList())
                .limit(BLOCK_ROW_COUNT)
                .toList());
    FaultyCluster.Resources resources =
        new FaultyCluster.Resources(MEMORY_BYTES, Long.MAX_VALUE, MEMORY_BYTES);
    try (FaultyCluster cluster = new FaultyCluster(disk.getParent(), 2, resources)) {
      cluster.writeShards(repeatBlock(block), 1);
      Snapshot snapshot = cluster.createSnapshot("snapshot");
      SearchConfig config =
          SearchConfig.builder()
              .setSampleRowCount(64)
              .setShuffleMode(SearchConfig.ShuffleMode.WIDE)
              .build();
      // This job leaves the codes on the disk.
      var _ =
          cluster.runJob(DRIVER_ID, FaultyCluster.createTag("first", 1), snapshot, 0, 0, config);
      fillDisk(disk, freeBytes);

      JobOutcome outcome =
          cluster.runJob(DRIVER_ID, FaultyCluster.createTag("job", 1), snapshot, 0, config);

      assertThat(EngineScenario.listItems(outcome.result()))
          .isEqualTo(
              EngineScenario.listLevels(
                  ReferenceProfiler.profileTable(block.rows(), block.listColumns(), false),
                  outcome.result().checkedLevel()));
      return outcome;
    }
  }

  /** The rows of two blocks differ in every column, so the table has the items of one block. */
  private static RandomTable repeatBlock(RandomTable block) {
    List<String> values =
        IntStream.range(0, BLOCK_COUNT * VALUE_COUNT).mapToObj(Integer::toString).toList();
    return new RandomTable(
        COLUMN_COUNT,
        IntStream.range(0, BLOCK_COUNT)
            .boxed()
            .flatMap(index ->
                block.rows().stream()
                    .map(row ->
                        row.stream()
                            .map(value -> values.get(index * VALUE_COUNT + Integer.parseInt(value)))
                            .toList()))
            .toList());
  }

  private static void fillDisk(Path disk, int freeBytes) throws IOException {
    Path filler = disk.resolve("filler");
    assertThatIOException().isThrownBy(() -> Files.write(filler, new byte[DISK_MEBIBYTES << 20]));
    try (RandomAccessFile file = new RandomAccessFile(filler.toFile(), "rw")) {
      file.setLength(file.length() - freeBytes);
    }
  }
}
