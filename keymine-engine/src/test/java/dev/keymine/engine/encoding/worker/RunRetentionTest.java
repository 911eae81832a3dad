package dev.keymine.engine.encoding.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.COLLECTION;
import static org.assertj.core.api.InstanceOfAssertFactories.MAP;

import dev.keymine.engine.encoding.protocol.EncodingProtocol.EncodeColumns;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.FinishRun;
import dev.keymine.engine.encoding.worker.TestCluster.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a run of many dictionary passes still references just before it is closed. */
class RunRetentionTest {
  @TempDir Path directory;

  @Test
  void freesTheResultsOfFinishedSteps() throws IOException {
    inspectRun((run, finishedStepCount) -> {
      assertThat(finishedStepCount).isPositive();
      assertThat(run)
          .extracting("steps", MAP)
          .allSatisfy((stepIndex, _) ->
              assertThat((Integer) stepIndex)
                  .matches(index -> index < 0 || index >= finishedStepCount));
    });
  }

  @Test
  void freesTheDeletedScratchStores() throws IOException {
    inspectRun((run, _) ->
        assertThat(run)
            .extracting("pinnedShards", MAP)
            .isNotEmpty()
            .allSatisfy((_, shard) ->
                assertThat(shard).extracting("encoder.scratchStores", COLLECTION).isEmpty()));
  }

  /** Passes the run, and the highest count of finished steps that it received, to {@code check}. */
  private void inspectRun(ObjIntConsumer<RunState> check) throws IOException {
    TestTable table =
        TestTable.generateTable(
            1,
            Collections.nCopies(1, (random, _) -> TestTable.createWord(random.nextInt()).repeat(8)),
            60_000);
    try (TestCluster cluster =
        new TestCluster(directory, 1, new Settings(2 << 20, 1L << 30, false, 64))) {
      AtomicInteger finishedStepCount = new AtomicInteger();
      CompletableFuture<Boolean> outcome = new CompletableFuture<>();
      cluster.setInterceptor((workerId, request) -> {
        if (request instanceof EncodeColumns step) {
          finishedStepCount.accumulateAndGet(step.finishedStepCount(), Math::max);
        } else if (request instanceof FinishRun finish && !outcome.isDone()) {
          RunState run =
              cluster
                  .getWorker(workerId)
                  .context()
                  .jobs()
                  .get(finish.tag(), "encoding run", RunState.class);
          outcome.completeAsync(
              () -> {
                check.accept(run, finishedStepCount.get());
                return true;
              },
              Runnable::run);
        }
      });

      cluster.assertExact(cluster.encode(cluster.createSnapshot("table", table, 1)), table);

      assertThat(outcome).isCompleted();
    }
  }
}
