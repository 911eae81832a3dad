package dev.keymine.engine.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Failure;
import dev.keymine.common.KeymineException;
import dev.keymine.common.SequentialCompute;
import dev.keymine.engine.cluster.ShardsUnreachableException;
import dev.keymine.engine.cluster.SplitSource;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class AttemptRunnerTest {
  private final Queue<RuntimeException> locationFailures = new ArrayDeque<>();
  private final List<List<String>> heldShardIds = new ArrayList<>();
  private final AtomicLong clockNanos = new AtomicLong();
  private final JobContext job =
      new JobContext(
          new JobSpecification(
              new JobTag("job", 1, "user", JobOptions.Priority.NORMAL),
              new Snapshot("id", "table", TableSchema.ofParquet(List.of()), List.of()),
              JobOptions.DEFAULT,
              0,
              1 << 20),
          SearchConfig.builder().setNanoClock(clockNanos::get).build(),
          new JobListener() {
            @Override
            public List<WorkerCapacity> listLiveWorkers() {
              return List.of();
            }

            @Override
            public void reportProgress(JobProgress progress) {}
          },
          new EngineConfig("w0", 1, 1 << 20, Path.of("unused"), 0, false, 64),
          new SequentialCompute());

  @Test
  void locatesSplitsOnlyFirstAndAfterFault() {
    AttemptRunner attempts = createRunner(/* waitsForShards= */ true);
    attempts.awaitSplits();
    attempts.awaitSplits();
    assertThat(heldShardIds).hasSize(1);

    assertThat(attempts.retryAttempt(failOnce(Failure.ofCode(ErrorCode.STATE_LOST)))).isEqualTo(2);

    assertThat(heldShardIds).hasSize(2);
    assertThat(job.statistics.getStatistics().counters()).containsEntry("retries", 1L);
  }

  @Test
  void doesNotRetryLostShard() {
    assertThatThrownBy(() ->
            createRunner(/* waitsForShards= */ true)
                .retryAttempt(failOnce(Failure.ofLostShard("s0"))))
        .hasMessage("first attempt");
  }

  @Test
  void holdsJobWhileShardIsUnreachable() {
    locationFailures.add(new ShardsUnreachableException(List.of("s0")));

    createRunner(/* waitsForShards= */ true).awaitSplits();

    assertThat(heldShardIds).containsExactly(List.of(), List.of("s0"));
    assertThat(job.statistics.getUnreachableShards()).isEmpty();
  }

  @Test
  void failsJobThatDoesNotWaitForShards() {
    locationFailures.add(new ShardsUnreachableException(List.of("s0")));

    assertThatThrownBy(createRunner(/* waitsForShards= */ false)::awaitSplits)
        .hasMessage("No reachable copy of shards [s0]");
  }

  /**
   * The first attempt does not count towards the timeout, and eight failures are always retried.
   */
  @ParameterizedTest
  @CsvSource({"1000, 1000, 9", "0, 0.11, 12", "1000, 0.11, 12"})
  void givesUpAfterBothTheRetryTimeoutAndEightFailures(
      double firstTimeoutShare, double laterTimeoutShare, int expectedAttemptCount) {
    AtomicInteger attemptCount = new AtomicInteger();

    assertThatThrownBy(() ->
            createRunner(/* waitsForShards= */ true)
                .retryWithoutShards(() ->
                    failAfter(
                        attemptCount.incrementAndGet() == 1 ? firstTimeoutShare : laterTimeoutShare,
                        ErrorCode.STATE_LOST)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STATE_LOST);

    assertThat(attemptCount).hasValue(expectedAttemptCount);
  }

  @Test
  void countsTheFailuresAnewAfterAnUnavailableWorker() {
    AtomicInteger attemptCount = new AtomicInteger();

    assertThatThrownBy(() ->
            createRunner(/* waitsForShards= */ true)
                .retryWithoutShards(() ->
                    failAfter(
                        1000,
                        attemptCount.incrementAndGet() == 3
                            ? ErrorCode.UNAVAILABLE
                            : ErrorCode.STATE_LOST)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STATE_LOST);

    assertThat(attemptCount).hasValue(3 + 9);
  }

  /** Advances the clock by {@code timeoutShare} times the retry timeout, and throws. */
  private void failAfter(double timeoutShare, ErrorCode code) {
    clockNanos.addAndGet((long) (timeoutShare * job.config.retryTimeout().toNanos()));
    throw new KeymineException(code, "Injected failure");
  }

  private static Supplier<Integer> failOnce(Failure failure) {
    AtomicInteger attemptCount = new AtomicInteger();
    return () -> {
      if (attemptCount.incrementAndGet() == 1) {
        throw new KeymineException(failure, "first attempt", null);
      }
      return attemptCount.get();
    };
  }

  private AttemptRunner createRunner(boolean waitsForShards) {
    SplitSource source =
        new SplitSource() {
          @Override
          public void locateSplits(List<WorkerCapacity> workers) {
            heldShardIds.add(job.statistics.getUnreachableShards());
            if (!locationFailures.isEmpty()) {
              throw locationFailures.remove();
            }
          }

          @Override
          public String getDataId() {
            return "data";
          }

          @Override
          public String getReaderId(int shardIndex) {
            return "w0";
          }
        };
    WorkerRegistry workers = WorkerRegistry.ofIds(List.of());
    return new AttemptRunner(
        job,
        workers,
        new LinkProber(job, workers, new InMemoryTransport()),
        source,
        waitsForShards);
  }
}
