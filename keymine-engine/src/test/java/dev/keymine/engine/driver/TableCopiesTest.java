package dev.keymine.engine.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.common.SequentialCompute;
import dev.keymine.engine.cluster.SplitPlacement;
import dev.keymine.engine.cluster.WorkerClient;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.Routing;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableCopiesTest {
  /** The job has used 23 hours of its timeout under earlier drivers. The copy delay is one hour. */
  @Test
  void countsTheTimeOfEarlierDriversTowardsTheCopyDelay() {
    long timeoutMillis = Duration.ofDays(1).toMillis();
    JobSpecification specification =
        new JobSpecification(
            new JobTag("job", 9, "user", JobOptions.Priority.NORMAL),
            new Snapshot("id", "table", TableSchema.ofParquet(List.of()), List.of()),
            new JobOptions(
                -1,
                timeoutMillis,
                List.of(),
                List.of(),
                false,
                false,
                JobOptions.Priority.NORMAL,
                1),
            Duration.ofHours(1).toMillis(),
            1 << 20,
            List.of(),
            false,
            List.of(),
            /* elapsedMillis= */ Duration.ofHours(23).toMillis());
    EngineConfig config =
        new EngineConfig(
            "w0", 1, 1 << 20, Path.of("unused"), 0, true, 64, Routing.DEFAULT, Duration.ofHours(1));
    JobListener listener =
        new JobListener() {
          @Override
          public List<WorkerCapacity> listLiveWorkers() {
            return List.of();
          }

          @Override
          public void reportProgress(JobProgress progress) {}
        };
    WorkerRegistry workers = WorkerRegistry.ofIds(List.of());
    InMemoryTransport transport = new InMemoryTransport();

    TableCopies copies =
        new TableCopies(
            new JobContext(
                specification, SearchConfig.DEFAULT, listener, config, new SequentialCompute()),
            workers,
            new WorkerClient(transport, workers, 1),
            transport,
            new SplitPlacement(specification.snapshot()));

    assertThat(copies.isLongJob()).as("the copies are due").isTrue();
  }
}
