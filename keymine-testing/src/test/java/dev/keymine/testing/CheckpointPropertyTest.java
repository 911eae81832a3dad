package dev.keymine.testing;

import static dev.keymine.testing.EngineScenario.chooseElement;
import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.common.SequentialCompute;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.search.Checkpoint;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Resumes a next-night job from each of its checkpoints, with and without its baseline. */
class CheckpointPropertyTest {
  private static final int ATTRIBUTE_COUNT = 8;
  private static final int FLAG_COUNT = 4;

  @TempDir Path root;

  private final AtomicInteger restoredCount = new AtomicInteger();
  private final AtomicInteger decidedCount = new AtomicInteger();

  private record Job(FaultyCluster cluster, JobOptions options, SearchConfig config) {
    JobOutcome run(JobTag tag, Snapshot snapshot, List<String> previousIds) {
      return DiscoveryJob.runJob(
          cluster.getContext(DRIVER_ID),
          new JobSpecification(
              tag,
              snapshot,
              options,
              0,
              FaultyCluster.Resources.DEFAULT.driverMemoryBytes(),
              previousIds,
              true),
          cluster.createListener(),
          config);
    }
  }

  @Test
  void resumesFromEveryCheckpoint() {
    SeedRunner.checkSeeds(16, root, this::checkResumption);
    if (SeedRunner.usesDefaultSeeds()) {
      assertThat(restoredCount).hasValueGreaterThan(100);
      assertThat(decidedCount).hasValueGreaterThan(10);
    }
  }

  private void checkResumption(SplittableRandom random, Path directory) throws IOException {
    ChangingTable table = new ChangingTable(random, directory, 2, createNearKeyTable(random));
    List<String> wrongRow = new ArrayList<>(table.getTable().rows().getFirst());
    wrongRow.set(0, "999");
    wrongRow.set(wrongRow.size() - 1, wrongRow.getLast().equals("1") ? "2" : "1");
    List<List<String>> wrongRows = List.of(wrongRow);
    table.addFile(wrongRows);
    try (FaultyCluster cluster = new FaultyCluster(directory, 2, FaultyCluster.Resources.DEFAULT)) {
      Job job = drawJob(random, cluster);
      Snapshot first = cluster.createSnapshot("first", table.listShards());
      var _ = job.run(FaultyCluster.createTag("first", 1), first, List.of());
      table.applyChange(
          chooseElement(
              random,
              ChangingTable.Change.MOVE_FILE,
              ChangingTable.Change.APPEND_FILE,
              ChangingTable.Change.DELETE_ROWS,
              ChangingTable.Change.APPEND_NEAR_DUPLICATE));
      // The repaired dependency needs a shuffle, and so a checkpoint, before columns are merged.
      if (random.nextInt(4) > 0) {
        table.removeFile(wrongRows);
      }
      Snapshot second = cluster.createSnapshot("second", table.listShards());

      int jobIndex = 0;
      for (SavedCheckpoint saved : recordCheckpoints(job, second, first)) {
        Checkpoint checkpoint = saved.decodeCheckpoint();
        assertVerifiedItemsHold(checkpoint, table.getTable());
        assertDecidedItemsAreCovered(checkpoint, table.getTable(), job.options);
        decidedCount.addAndGet(checkpoint.facts().decidedItems().isEmpty() ? 0 : 1);
        for (List<String> previousIds : List.of(List.of(first.id()), List.<String>of())) {
          String jobId = "resumed-" + jobIndex++;
          saved.storeOnWorker(
              cluster, FaultyCluster.getWorkerId(1), FaultyCluster.createTag(jobId, 1));
          JobOutcome outcome = job.run(FaultyCluster.createTag(jobId, 2), second, previousIds);
          assertThat(outcome.statistics().counters()).containsEntry("checkpoints_restored", 1L);
          restoredCount.incrementAndGet();
          NextNightPropertyTest.assertMatchesReference(
              outcome, table.getTable(), job.options, jobId + " with baselines " + previousIds);
        }
      }
    }
  }

  private static Job drawJob(SplittableRandom random, FaultyCluster cluster) {
    return new Job(
        cluster,
        new JobOptions(
            chooseElement(random, -1, -1, -1, 2, 3),
            0,
            List.of(),
            List.of(),
            random.nextInt(6) == 0,
            false,
            JobOptions.Priority.NORMAL,
            0),
        SearchConfig.builder()
            .setSampleRowCount(chooseElement(random, 8, 16))
            .setForcesNewRowChecks(true)
            .setCheckpointInterval(Duration.ZERO)
            .build());
  }

  private static List<SavedCheckpoint> recordCheckpoints(
      Job job, Snapshot snapshot, Snapshot previous) {
    CheckpointRecorder recorder = CheckpointRecorder.startRecording(job.cluster, "second");
    JobOutcome outcome =
        job.run(FaultyCluster.createTag("second", 1), snapshot, List.of(previous.id()));
    String noReuseReason = outcome.statistics().noReuseReason();
    if (haveCommonFile(previous, snapshot)) {
      assertThat(outcome.statistics().reuse()).as(noReuseReason).isNotNull();
    } else {
      assertThat(noReuseReason).contains("a column was encoded afresh");
    }
    return recorder.listCheckpoints();
  }

  /** A snapshot takes over the earlier codes only through a file that stays on its worker. */
  private static boolean haveCommonFile(Snapshot first, Snapshot second) {
    return !Collections.disjoint(listFileKeys(first), listFileKeys(second));
  }

  private static List<String> listFileKeys(Snapshot snapshot) {
    return snapshot.shards().stream()
        .flatMap(shard ->
            shard.locations().stream()
                .map(location -> location.workerId() + "/" + shard.checksum()))
        .toList();
  }

  private static void assertVerifiedItemsHold(Checkpoint checkpoint, RandomTable table) {
    for (Item item : checkpoint.facts().verifiedItems()) {
      assertThat(countGroups(checkpoint, table, item.lhs()))
          .as("groups of the verified %s", item)
          .isEqualTo(
              item.isKey()
                  ? table.rows().size()
                  : countGroups(checkpoint, table, item.lhs().union(item.rhs())));
    }
  }

  /** Asserts that the agree sets refute all that the violations of each decided item refute. */
  private static void assertDecidedItemsAreCovered(
      Checkpoint checkpoint, RandomTable table, JobOptions options) {
    List<int[]> classes = checkpoint.facts().space().classes();
    long[][] agreeSets = checkpoint.concatenateSets().unpackSets(new SequentialCompute());
    List<ColumnSet> cover =
        IntStream.range(0, agreeSets[0].length)
            .mapToObj(i -> ColumnSet.read(agreeSets, i))
            .toList();
    ColumnSet empty = ColumnSet.empty(classes.size());
    // With a level limit, the claim covers only the short subsets of a violation's agree set.
    for (Item item : options.maxLhs() < 0 ? checkpoint.facts().decidedItems() : List.<Item>of()) {
      for (List<List<String>> group :
          RandomTable.groupRows(table.rows(), listColumnIndexes(checkpoint, item.lhs()), false)) {
        List<String> first = group.getFirst();
        for (List<String> second : group.subList(1, group.size())) {
          ColumnSet agreeSet =
              empty.with(
                  IntStream.range(1, classes.size())
                      .filter(bit ->
                          first.get(classes.get(bit)[0]).equals(second.get(classes.get(bit)[0])))
                      .toArray());
          for (int rhsBit : item.rhs().minus(agreeSet).toArray()) {
            assertThat(cover)
                .as("sets that refute %s -> %d, for the decided %s", agreeSet, rhsBit, item)
                .anyMatch(new Item(agreeSet, empty.with(rhsBit))::isRefutedBy);
          }
        }
      }
    }
  }

  private static int countGroups(Checkpoint checkpoint, RandomTable table, ColumnSet columns) {
    return RandomTable.groupRows(table.rows(), listColumnIndexes(checkpoint, columns), false)
        .size();
  }

  private static List<Integer> listColumnIndexes(Checkpoint checkpoint, ColumnSet columns) {
    return Arrays.stream(columns.without(ItemBlock.KEY_BIT).toArray())
        .mapToObj(bit -> checkpoint.facts().space().classes().get(bit)[0])
        .toList();
  }

  /**
   * Creates a table with an id that a few pairs of rows share, which agree on its attributes and on
   * some flags, and with a postcode that determines a city.
   */
  private static RandomTable createNearKeyTable(SplittableRandom random) {
    List<List<String>> rows = new ArrayList<>();
    int rowCount = random.nextInt(300, 600);
    int repeatCount = random.nextInt(10, 30);
    for (int index = 0; index < rowCount; index++) {
      int id = index % (rowCount - repeatCount);
      List<Integer> row = new ArrayList<>(List.of(id));
      new SplittableRandom(id % 40).ints(ATTRIBUTE_COUNT, 0, 20).forEach(row::add);
      random.ints(FLAG_COUNT, 0, 4).forEach(row::add);
      int postcode = random.nextInt(20);
      row.addAll(List.of(postcode, postcode / 2));
      rows.add(row.stream().map(String::valueOf).toList());
    }
    return new RandomTable(rows.getFirst().size(), rows);
  }
}
