package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keymine.api.cluster.User;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.report.file.ResultFile;
import dev.keymine.server.state.migration.ColumnShapeMigration;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs on the snapshots of release 0.3.0, which have no column shapes. */
class ColumnShapeMigrationTest {
  private static final String PROFILE = "{'snapshot': 'orders'}";

  @TempDir Path directory;

  @Test
  void profilesWithoutFilesAfterFirstJob() throws Exception {
    try (TestApi api = startCluster()) {
      String token = api.getCluster().getAdminToken();
      // This search encodes all columns, and needs no shapes.
      api.getJson(
          api.submitJob("{'snapshot': 'orders', 'options': {'max_error': 1}}", token)
              + "?wait_millis=30000");
      deleteShardFiles(api);

      String jobPath = api.submitJob(PROFILE, token);
      api.awaitCompletion(jobPath);
      Path resultFile = directory.resolve("orders.kmr");
      Files.write(
          resultFile,
          api.getCluster()
              .getLeader()
              .getResultContent(User.ADMIN, jobPath.substring("/jobs/".length()))
              .readAllBytes());
      assertThat(ResultFile.open(resultFile).getHeader().columns())
          .noneMatch(column -> column.shape().equals(ColumnShape.UNKNOWN));
    }
  }

  @Test
  void failsFirstJobWithoutLargestShard() throws Exception {
    try (TestApi api = startCluster()) {
      deleteShardFiles(api);
      JsonNode job =
          api.getJson(
              api.submitJob(PROFILE, api.getCluster().getAdminToken()) + "?wait_millis=30000");
      assertThat(job.get("reason").asText()).isEqualTo("shard_unavailable");
      assertThat(job.get("message").asText()).contains("its first job must read shard");
    }
  }

  @Test
  void refusesStructNameButNotItsColumns() {
    TableSchema schema =
        TableSchema.ofParquet(
            Stream.of("a.b", "a.c")
                .map(name -> new TableColumn(name, DataType.TEXT, null))
                .toList());
    Snapshot stored = new Snapshot("id", "t", schema, Fixtures.createSnapshot("t", 2).shards());
    ColumnShapeMigration.checkStructNames(stored, Stream.of("a.b", "a.c"));
    assertThatThrownBy(() -> ColumnShapeMigration.checkStructNames(stored, Stream.of("a")))
        .hasMessageContainingAll("struct 'a'", "create the snapshot again");
  }

  private TestApi startCluster() throws Exception {
    TestApi api = new ReleaseFixture("format-3").startCoordinator(directory);
    List.of("worker-0", "worker-1").forEach(api.getCluster()::startWorker);
    return api;
  }

  private static void deleteShardFiles(TestApi api) throws Exception {
    for (JsonNode shard : api.getJson("/snapshots/orders").get("shards")) {
      for (JsonNode location : shard.get("locations")) {
        Files.delete(
            api.getCluster()
                .getDataRoot(location.get("worker").asText())
                .resolve(location.get("path").asText()));
      }
    }
  }
}
