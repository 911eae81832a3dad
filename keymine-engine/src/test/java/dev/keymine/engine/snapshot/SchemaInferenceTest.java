package dev.keymine.engine.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ComputePool;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Snapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each worker has one Parquet file, with its own type of the column {@code v}. */
class SchemaInferenceTest {
  private static final JobTag TAG = new JobTag("snapshot", 0, "user", JobOptions.Priority.NORMAL);

  /** Files of one row. The inexact values are 2^63 + 1 and 2^53 + 1, and the exact one is 2^63. */
  private static final Path FIXTURES = Path.of("src/test/resources/number-types");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "uint64-inexact double,mixed",
    "double uint64-inexact,mixed",
    "int64-inexact double,mixed",
    "int64 double,double",
    "int64 decimal-inexact double,mixed",
    "uint64-exact double,double"
  })
  void comparesIntegersWithDoublesOnlyIfADoubleEqualsEach(String fileNames, String expectedType)
      throws Exception {
    InMemoryTransport transport = new InMemoryTransport();
    List<String> workerIds = new ArrayList<>();
    try (ComputePool computePool = new ComputePool(2)) {
      for (String name : fileNames.split(" ", -1)) {
        String workerId = "w" + workerIds.size();
        Path root = Files.createDirectory(directory.resolve(workerId));
        Files.copy(FIXTURES.resolve(name + ".parquet"), root.resolve(name + ".parquet"));
        transport.addNode(
            workerId,
            SnapshotWorker.createRouter(
                workerId, root, transport, computePool, new AtomicInteger()));
        workerIds.add(workerId);
      }
      Snapshot snapshot =
          SnapshotBuilder.build(
              transport,
              workerIds,
              TAG,
              SnapshotDefinition.ofPatterns("a", List.of("*.parquet"), InputOptions.DEFAULT));
      assertThat(snapshot.countRows()).isEqualTo(workerIds.size());
      assertThat(snapshot.schema().columns())
          .extracting(column -> column.type().toString())
          .containsExactly("text", expectedType);
    }
  }
}
