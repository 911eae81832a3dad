package dev.keymine.server;

import dev.keymine.api.JobOptions;
import dev.keymine.api.PartialReason;
import dev.keymine.api.cluster.WorkerReport;
import dev.keymine.common.Version;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.raft.model.FileReference;
import dev.keymine.server.protocol.ResultSummary;
import dev.keymine.server.protocol.WorkerRegistration;
import dev.keymine.server.scheduler.JobViews;
import dev.keymine.server.state.DriverPlacement;
import dev.keymine.server.state.StoredResult;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Small values for the tests of the state machine and the scheduler. */
public final class Fixtures {
  public static final long DRIVER_MEMORY_BYTES = 400;
  public static final WorkerReport WORKER_REPORT =
      new WorkerReport(Version.CURRENT, 1000, 2000, 0, 0);

  private Fixtures() {}

  public static Snapshot createSnapshot(String name, int columnCount) {
    List<TableColumn> columns =
        IntStream.range(0, columnCount)
            .mapToObj(i -> new TableColumn("c" + i, DataType.TEXT, null))
            .toList();
    Shard shard = new Shard("s0", List.of(new ShardLocation("worker-0", "s0.csv")), 10, "sum", 5);
    return new Snapshot(
        "id-" + name,
        name,
        new TableSchema(columns, new CsvDialect(",", true, 0, "")),
        List.of(shard));
  }

  public static WorkerRegistration createWorker(int index) {
    return new WorkerRegistration(
        new WorkerCapacity("worker-" + index, 4, 1000),
        "incarnation-" + index,
        "localhost",
        1000 + index,
        DRIVER_MEMORY_BYTES);
  }

  public static DriverPlacement createPlacement(
      int workerIndex, boolean large, long startTimeMillis) {
    return new DriverPlacement(
        "worker-" + workerIndex, "incarnation-" + workerIndex, large, 100, startTimeMillis);
  }

  public static JobOptions createOptions(
      int maxLhs, long timeoutMillis, JobOptions.Priority priority) {
    return new JobOptions(maxLhs, timeoutMillis, List.of(), List.of(), false, false, priority, 0);
  }

  public static StoredResult createResult(String jobId, @Nullable PartialReason partialReason) {
    return new StoredResult(
        jobId,
        new FileReference(
            UUID.nameUUIDFromBytes(jobId.getBytes(StandardCharsets.UTF_8)).toString(), 10, 7),
        new ResultSummary(
            partialReason, List.of(), 2, 1, 3, "checksum", JobViews.createEmptyStatistics(5)),
        Version.CURRENT);
  }
}
