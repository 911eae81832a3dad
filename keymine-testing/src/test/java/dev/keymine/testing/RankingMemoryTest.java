package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.format.FormatOptions;
import dev.keymine.report.format.ResultFormat;
import dev.keymine.report.model.ResultReader;
import dev.keymine.storage.spi.Snapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which items of a snapshot are real must not depend on the memory of the job's driver. */
@Timeout(300)
class RankingMemoryTest {
  private static final int WORKER_COUNT = 2;
  private static final int ROW_COUNT = 100_000;
  private static final long LARGE_MEMORY_BYTES = 64 << 20;

  /** The search's sample then has about 100, 400 and 1,600 rows, instead of 3,125. */
  private static final long[] SMALL_MEMORY_BYTES = {128 << 10, 512 << 10, 2 << 20};

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void judgesItemsEquallyOnEveryDriver(boolean nullsDistinct) throws IOException {
    try (FaultyCluster cluster =
        new FaultyCluster(root, WORKER_COUNT, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(createTable(), 1);
      Snapshot snapshot = cluster.createSnapshot("table");
      List<ProfileResult> expected = runJob(cluster, snapshot, nullsDistinct, LARGE_MEMORY_BYTES);

      for (long memoryBytes : SMALL_MEMORY_BYTES) {
        List<ProfileResult> actual = runJob(cluster, snapshot, nullsDistinct, memoryBytes);

        for (ResultFormat format : List.of(ResultFormat.CONTRACT, ResultFormat.SUMMARY)) {
          assertThat(formatResult(actual.getLast(), format))
              .as("%s with memoryBytes=%d", format, memoryBytes)
              .isEqualTo(formatResult(expected.getLast(), format));
        }
        assertEqualStatistics(actual.getLast(), expected.getLast());
        assertEqualStatistics(actual.getFirst(), expected.getFirst());
        // The rules follow the first interim result, before any further level.
        assertThat(actual.get(1).checkedLevel()).isEqualTo(1);
        assertThat(actual.get(1).rules())
            .isNotNull()
            .usingRecursiveComparison()
            .isEqualTo(expected.getLast().rules());
      }
    }
  }

  private static void assertEqualStatistics(ProfileResult actual, ProfileResult expected) {
    assertThat(actual.lhsStatistics()).isNotEmpty();
    assertThat(actual)
        .usingRecursiveComparison()
        .comparingOnlyFields("checkedLevel", "columnClasses", "lhsStatistics", "rules")
        .isEqualTo(expected);
  }

  /** Returns the interim results, of which the first has level 1, and then the complete one. */
  private static List<ProfileResult> runJob(
      FaultyCluster cluster, Snapshot snapshot, boolean nullsDistinct, long memoryBytes) {
    JobOptions options =
        new JobOptions(
            -1,
            0,
            List.of(),
            List.of(),
            false,
            nullsDistinct,
            JobOptions.Priority.NORMAL,
            WORKER_COUNT);
    JobOutcome outcome =
        DiscoveryJob.runJob(
            cluster.getContext(FaultyCluster.DRIVER_ID),
            new JobSpecification(
                FaultyCluster.createTag("job-" + memoryBytes, 1),
                snapshot,
                options,
                0,
                memoryBytes),
            cluster.createListener(),
            SearchConfig.DEFAULT);
    assertThat(outcome.partialReason()).isNull();
    List<JobOutcome> interimOutcomes = cluster.takeInterimOutcomes();
    assertThat(interimOutcomes).isNotEmpty();
    return Stream.concat(interimOutcomes.stream(), Stream.of(outcome))
        .map(JobOutcome::result)
        .toList();
  }

  private static String formatResult(ProfileResult result, ResultFormat format) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (ResultReader reader = ResultReader.of(result)) {
      format.write(reader, FormatOptions.DEFAULT, output);
    }
    return output.toString(StandardCharsets.UTF_8);
  }

  /**
   * Columns 0 and 1 are a real key. Column 2 has a few frequent values, which a small sample
   * misses. They decide whether chance explains the key of columns 1, 2 and 4.
   */
  private static RandomTable createTable() {
    SplittableRandom random = new SplittableRandom(1);
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < ROW_COUNT; row++) {
      int index = (int) (row * 7919L % ROW_COUNT);
      boolean frequent = index < 1600;
      List<String> values = new ArrayList<>();
      values.add("a" + row / 4);
      values.add("b" + row % 4);
      values.add(frequent ? "c" + index / 40 : "c" + index);
      values.add(frequent ? "d" + index % 40 : "d" + (40 + random.nextInt(50_000)));
      values.add("e" + row / 4 % 97);
      values.add(random.nextInt(10) == 0 ? null : "f" + random.nextInt(1000));
      random.ints(4, 0, 3000).forEach(value -> values.add("v" + value));
      rows.add(values);
    }
    return new RandomTable(rows.getFirst().size(), rows);
  }
}
