package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.server.http.ApiServer;
import dev.keymine.testsupport.SmallHeap;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Downloads of one listing that together need several times the leader's heap. */
class LongRowDownloadTest {
  private static final int VALUE_BYTES = 5_000_000;
  private static final int ROW_COUNT = 2;
  private static final int DOWNLOAD_COUNT = 16;

  @Test
  void completesConcurrentDownloadsOfLongRows(@TempDir Path directory) throws Exception {
    // A worker's pool would take most of the small heap, so only the coordinator runs in it.
    String jobPath;
    try (TestApi api = new TestApi(new TestCluster(directory, 1, 1))) {
      Files.writeString(
          api.getCluster().getDataRoot("worker-0").resolve("table.csv"),
          "code,body\n" + ("1," + "v".repeat(VALUE_BYTES) + "\n").repeat(ROW_COUNT));
      api.sendAsAdmin(
          "POST", "/snapshots", "{'name': 'table', 'path': 'table.csv', 'expect_shards': 1}");
      jobPath =
          api.submitJob(
              "{'snapshot': 'table', 'options': {'violations': {'lhs': ['code']}}}",
              api.getCluster().getAdminToken());
      api.awaitCompletion(jobPath);
    }

    assertThat(SmallHeap.runMain(directory, "200m", Leader.class, directory.toString(), jobPath))
        .endsWith("downloaded");
  }

  /** Its arguments are the cluster's directory and the path of the job. */
  static final class Leader {
    private Leader() {}

    public static void main(String[] arguments) throws Exception {
      try (TestCluster cluster = new TestCluster(Path.of(arguments[0]), 1, 0);
          ApiServer server =
              ApiServer.start(
                  cluster.getLeader(),
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                  null)) {
        for (String format : List.of("csv", "json")) {
          String url =
              "http://127.0.0.1:%d/api/v1%s/violations?format=%s"
                  .formatted(server.getPort(), arguments[1], format);
          Futures.runForEach(
              Collections.nCopies(DOWNLOAD_COUNT, url),
              DOWNLOAD_COUNT,
              each ->
                  assertThat(countBytes(each, cluster.getAdminToken()))
                      .isGreaterThan(ROW_COUNT * VALUE_BYTES));
        }
      }
      System.out.println("downloaded");
      System.exit(0);
    }

    private static long countBytes(String url, String token) {
      try {
        HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
        connection.setRequestProperty("Authorization", "Bearer " + token);
        try (InputStream body = connection.getInputStream()) {
          return body.transferTo(OutputStream.nullOutputStream());
        }
      } catch (IOException e) {
        throw KeymineException.from(e);
      }
    }
  }
}
