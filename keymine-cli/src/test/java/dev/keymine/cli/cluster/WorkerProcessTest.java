package dev.keymine.cli.cluster;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The monitoring ports and the SIGTERM handler of worker processes with default options. */
@Timeout(180)
class WorkerProcessTest {
  @TempDir Path directory;

  @Test
  void servesMonitoringOnOneHostAndAnnouncesItsExit() throws Exception {
    LocalCluster cluster =
        LocalCluster.create(
            directory.resolve("cluster"),
            new ClusterSettings(2, 1, directory.resolve("data"), false, 36L << 20, 0, 1, false));
    try (HttpClient client = HttpClient.newHttpClient()) {
      cluster.startNodes();
      for (String workerId : cluster.getWorkerIds()) {
        String url =
            Files.readString(cluster.getStateDirectory(workerId).resolve("monitoring.url")).strip();
        assertThat(url).startsWith("http://127.0.0.1:");
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/metrics")).build();
        assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
            .contains("keymine_worker_ready 1", "process_cpu_seconds_total");
      }
      cluster.findProcess("worker-0").orElseThrow().destroy();
      waitUntil(() -> cluster.findProcess("worker-0").isEmpty());
      Path logDirectory = directory.resolve("cluster/logs");
      assertThat(logDirectory.resolve("coordinator-0.log"))
          .content()
          .contains("worker=worker-0 is leaving");
      assertThat(logDirectory.resolve("worker-0.log"))
          .content()
          .containsPattern("leaves after \\d+ ms\n");
    } finally {
      cluster.stopNodes();
    }
  }
}
