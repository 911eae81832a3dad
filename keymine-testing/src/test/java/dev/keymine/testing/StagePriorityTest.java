package dev.keymine.testing;

import static dev.keymine.testing.FaultyCluster.DRIVER_ID;
import static dev.keymine.testing.FaultyCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.common.BackgroundTask;
import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.JobDriver;
import dev.keymine.engine.driver.JobKind;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.shuffle.driver.ShufflePlan;
import dev.keymine.engine.shuffle.driver.Shuffler;
import dev.keymine.engine.shuffle.driver.StagePriority;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stages of one task queue up behind the occupied slots of a worker, and then get one slot. */
@Timeout(120)
class StagePriorityTest {
  private static final int SLOT_COUNT = 3;

  @ParameterizedTest
  @CsvSource({
    "DEFERRABLE NORMAL, DEFERRABLE NORMAL",
    "NORMAL CRITICAL, CRITICAL NORMAL",
    "NORMAL PREPARATORY, NORMAL PREPARATORY",
    "DEFERRABLE NORMAL PREPARATORY, NORMAL PREPARATORY DEFERRABLE",
    "DEFERRABLE PREPARATORY NORMAL CRITICAL, CRITICAL PREPARATORY DEFERRABLE NORMAL"
  })
  void startsTheTasksInTheOrderOfTheirPriorities(
      String queuedNames, String expectedNames, @TempDir Path directory) throws IOException {
    try (FaultyCluster cluster = new FaultyCluster(directory, 1, FaultyCluster.Resources.DEFAULT)) {
      cluster.writeShards(RandomTable.createUniform(new SplittableRandom(1), 2, 100, 10), 1);
      JobSpecification specification =
          new JobSpecification(
              FaultyCluster.createTag("job", 1),
              cluster.createSnapshot("snapshot"),
              JobOptions.DEFAULT,
              0,
              FaultyCluster.Resources.DEFAULT.driverMemoryBytes());

      List<StagePriority> started =
          JobDriver.runJob(
              cluster.getContext(DRIVER_ID),
              specification,
              cluster.createListener(),
              SearchConfig.DEFAULT,
              new QueueingJob(parsePriorities(queuedNames)));

      assertThat(started).isEqualTo(parsePriorities(expectedNames));
    }
  }

  private static List<StagePriority> parsePriorities(String names) {
    return Stream.of(names.split(" ")).map(StagePriority::valueOf).toList();
  }

  /** Its result is {@code priorities}, in the order in which their stages' tasks have run. */
  private record QueueingJob(List<StagePriority> priorities)
      implements JobKind<List<StagePriority>> {
    @Override
    public List<StagePriority> computeResult(
        ClusterSession session, JobSpecification specification) {
      session.attempts.awaitSplits();
      Shuffler shuffler = new Shuffler(session, () -> {});
      ShufflePlan plan = createPlan(session);
      List<CompletableFuture<Boolean>> slotEnds = new CopyOnWriteArrayList<>();
      List<StagePriority> started = new CopyOnWriteArrayList<>();
      List<BackgroundTask<Boolean>> stages = new ArrayList<>();
      try {
        for (int i = 0; i < SLOT_COUNT; i++) {
          stages.add(
              startStage(
                  shuffler,
                  plan,
                  StagePriority.NORMAL,
                  () -> {
                    CompletableFuture<Boolean> end = new CompletableFuture<>();
                    slotEnds.add(end);
                    Futures.await(end);
                  }));
        }
        waitUntil("all slots are occupied", () -> slotEnds.size() == SLOT_COUNT);
        for (StagePriority priority : priorities) {
          stages.add(startStage(shuffler, plan, priority, () -> started.add(priority)));
        }
        assertThat(started).isEmpty();
        slotEnds.getFirst().complete(true);
        waitUntil("all tasks have run", () -> started.size() == priorities.size());
        return started;
      } finally {
        stages.forEach(BackgroundTask::close);
      }
    }

    @Override
    public boolean waitsForShards() {
      return true;
    }

    /** Returns once the stage has a waiting task, since only then its priority is read. */
    private static BackgroundTask<Boolean> startStage(
        Shuffler shuffler, ShufflePlan plan, StagePriority priority, Runnable runTask) {
      AtomicBoolean isQueued = new AtomicBoolean();
      BackgroundTask<Boolean> stage =
          new BackgroundTask<>(() -> {
            shuffler.shuffleRows(
                plan,
                () -> {
                  isQueued.set(true);
                  return priority;
                },
                task -> {
                  runTask.run();
                  return task;
                },
                _ -> {});
            return true;
          });
      waitUntil("the stage is queued", isQueued::get);
      return stage;
    }

    private static ShufflePlan createPlan(ClusterSession session) {
      int[] columnIndexes = {0};
      int[] codeBits = session.table.getCodeBits(columnIndexes);
      RecordLayout layout = RecordLayout.create(0, columnIndexes, codeBits);
      ShuffleKey key = new ShuffleKey(columnIndexes, codeBits, Long.SIZE, 0);
      return new ShufflePlan(
          List.of(new StreamPlan(key, layout, List.of(), false, null)),
          new double[] {session.rowCount * layout.getPlannedBytes()},
          1);
    }
  }
}
