package dev.keymine.engine.search.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.WorkerEngine;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.JobDriver;
import dev.keymine.engine.driver.JobKind;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a test as a job's driver, on an empty state whose selectivity grows with the bit. */
public final class StateFixture implements JobKind<Boolean>, JobListener {
  private static final long MEMORY_BYTES = 64 << 20;

  private final int columnCount;
  private final BiConsumer<ClusterSession, SearchState> test;
  private final List<WorkerCapacity> liveWorkers;

  private StateFixture(
      int columnCount,
      List<WorkerCapacity> liveWorkers,
      BiConsumer<ClusterSession, SearchState> test) {
    this.columnCount = columnCount;
    this.liveWorkers = liveWorkers;
    this.test = test;
  }

  public static void runOnState(
      Path directory, int columnCount, BiConsumer<ClusterSession, SearchState> test) {
    try (LocalEngine engine = LocalEngine.create(directory)) {
      new StateFixture(columnCount, List.of(), test).runJob(engine, SearchConfig.DEFAULT);
    }
  }

  /** As {@link #runOnState}, with a peer that can hold the driver's checkpoints. */
  public static void runOnTwoWorkers(
      Path directory,
      int columnCount,
      SearchConfig config,
      BiConsumer<ClusterSession, SearchState> test) {
    List<EngineConfig> configs =
        Stream.of("worker-0", "worker-1")
            .map(id ->
                new EngineConfig(
                    id, 1, MEMORY_BYTES, directory.resolve(id), Long.MAX_VALUE, true, Long.SIZE))
            .toList();
    try (LocalEngine engine = new LocalEngine(configs, MEMORY_BYTES, (_, transport) -> transport)) {
      List<WorkerCapacity> workers =
          engine.getWorkers().stream().map(WorkerEngine::getCapacity).toList();
      new StateFixture(columnCount, workers, test).runJob(engine, config);
    }
  }

  private void runJob(LocalEngine engine, SearchConfig config) {
    // Only a later epoch reads checkpoints.
    JobSpecification specification =
        new JobSpecification(
            new JobTag("job", 2, "user", JobOptions.Priority.NORMAL),
            new Snapshot("id", "table", TableSchema.ofParquet(List.of()), List.of()),
            JobOptions.DEFAULT,
            0,
            MEMORY_BYTES);
    assertThat(
            JobDriver.runJob(
                engine.getWorkers().getFirst().getContext(), specification, this, config, this))
        .isTrue();
  }

  @Override
  public Boolean computeResult(ClusterSession session, JobSpecification specification) {
    ColumnSet empty = ColumnSet.empty(columnCount + 1);
    List<int[]> classes = new ArrayList<>(List.of(new int[0]));
    List<ColumnSet> closures = new ArrayList<>(List.of(empty));
    for (int column = 0; column < columnCount; column++) {
      classes.add(new int[] {column});
      closures.add(empty.with(column + 1));
    }
    double[] selectivityBits = IntStream.rangeClosed(0, columnCount).asDoubleStream().toArray();
    SearchSpace space = new SearchSpace(classes, selectivityBits, closures, empty, new int[0]);
    test.accept(session, new SearchState(session, space, /* reduced= */ true, MEMORY_BYTES));
    return true;
  }

  @Override
  public boolean waitsForShards() {
    return false;
  }

  @Override
  public List<WorkerCapacity> listLiveWorkers() {
    return liveWorkers;
  }

  @Override
  public void reportProgress(JobProgress progress) {}
}
