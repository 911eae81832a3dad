package dev.keymine.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.keymine.api.cluster.BackupEntries;
import dev.keymine.client.ClientConfig;
import dev.keymine.common.Futures;
import dev.keymine.testsupport.Conditions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's commands against mock coordinators that are slow, fail or are outdated. */
class ScriptedCoordinatorTest {
  /** Longer than the client's timeout for one read of a response body. */
  private static final Duration VERIFICATION_TIME = Duration.ofSeconds(62);

  /** Longer than the client's, which is 30 s. */
  private static final Duration LOST_ATTEMPT_TIMEOUT = Duration.ofSeconds(40);

  private final Set<String> activeAttemptIds = ConcurrentHashMap.newKeySet();

  @TempDir Path directory;
  private final List<HttpServer> servers = new ArrayList<>();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();

  @AfterEach
  void stopServers() {
    testEnd.complete(true);
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void waitsForABackupAsLongAsTheLeaderVerifiesIt() throws IOException {
    byte[] backup = createBackup(1);
    startCoordinator(
        "coordinator-0",
        exchange -> {
          if (requestCount.incrementAndGet() == 1) {
            Futures.sleep(VERIFICATION_TIME);
          }
          sendResponse(exchange, 200, backup);
        });

    assertBackupEquals(backup);
    assertThat(requestCount).hasValue(1);
  }

  @Test
  @Timeout(150)
  void abandonsAConnectionThatIsSilentBeforeItsHeader() throws IOException {
    byte[] backup = createBackup(1);
    startCoordinator(
        "coordinator-0",
        exchange -> {
          if (requestCount.incrementAndGet() == 1) {
            Futures.await(testEnd);
          } else {
            sendResponse(exchange, 200, backup);
          }
        });

    assertBackupEquals(backup);
  }

  @Test
  void repeatsAChangeWhoseConnectionIsSilentOnceTheLeaderHasFinishedIt() throws IOException {
    Set<String> idempotencyKeys = ConcurrentHashMap.newKeySet();
    startCoordinator(
        "coordinator-0",
        exchange -> {
          idempotencyKeys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
          if (requestCount.incrementAndGet() == 1) {
            activeAttemptIds.add(exchange.getRequestHeaders().getFirst("Keymine-Attempt-Id"));
            Futures.await(testEnd);
          } else {
            sendJson(exchange, 200, "{}");
          }
        });
    FutureTask<CommandResult> command = new FutureTask<>(() -> runCommand("user", "revoke", "ana"));
    Thread.startVirtualThread(command);
    assertThat(Conditions.pollCondition(command::isDone, LOST_ATTEMPT_TIMEOUT)).isFalse();

    activeAttemptIds.clear();

    assertThat(Conditions.pollCondition(command::isDone, LOST_ATTEMPT_TIMEOUT)).isTrue();
    Futures.await(command).assertSuccess();
    assertThat(requestCount).hasValue(2);
    assertThat(idempotencyKeys).hasSize(1);
  }

  @Test
  void abandonsABodyThatStalls() throws IOException {
    byte[] backup = createBackup(1);
    startCoordinator(
        "coordinator-0",
        exchange -> {
          if (requestCount.incrementAndGet() == 1) {
            sendFirstHalf(exchange, backup);
            Futures.await(testEnd);
          } else {
            sendResponse(exchange, 200, backup);
          }
        });

    assertBackupEquals(backup);
  }

  @Test
  void startsABackupAgainAfterItsDownloadWasCut() throws IOException {
    byte[] laterBackup = createBackup(2);
    startCoordinatorWithCutDownload(laterBackup);

    assertBackupEquals(laterBackup);
  }

  @Test
  void startsABackupIntoAPipeAgainAfterItsDownloadWasCut() throws Exception {
    byte[] laterBackup = createBackup(2);
    startCoordinatorWithCutDownload(laterBackup);
    Path pipe = directory.resolve("pipe");
    Path file = directory.resolve("backup.zip");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    Process reader =
        new ProcessBuilder("cat", pipe.toString()).redirectOutput(file.toFile()).start();
    try {
      runCommand("backup", "create", pipe).assertSuccess();

      assertThat(reader.waitFor()).isZero();
      assertThat(file).hasBinaryContent(laterBackup);
    } finally {
      reader.destroy();
    }
  }

  @Test
  void sendsAForcedRejoinToNoExcludedCoordinator() throws IOException {
    startCoordinator(
        "coordinator-0",
        exchange ->
            sendJson(exchange, 409, "{'error': {'code': 'conflict', 'message': 'No majority'}}"));
    String[] command = {
      "cluster", "force-rejoin", "--without", "coordinator-0", "--accept-data-loss"
    };
    CommandResult withOneAddress = runCommand((Object[]) command);
    startCoordinator(
        "coordinator-1", exchange -> sendJson(exchange, 200, "{'rejoining': ['coordinator-1']}"));

    runCommand((Object[]) command).assertSuccess();
    withOneAddress.assertFailure(2, "Configure the address of another");
  }

  private void assertBackupEquals(byte[] expected) throws IOException {
    Path file = directory.resolve("backup.zip");
    runCommand("backup", "create", file).assertSuccess();
    assertThat(file).hasBinaryContent(expected);
  }

  private void startCoordinatorWithCutDownload(byte[] laterBackup) throws IOException {
    startCoordinator(
        "coordinator-0",
        exchange -> {
          if (requestCount.incrementAndGet() == 1) {
            sendFirstHalf(exchange, createBackup(1));
            throw new IOException("The server closes the connection after this exception");
          } else {
            sendResponse(exchange, 200, laterBackup);
          }
        });
  }

  private void startCoordinator(String id, HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext(
        "/health",
        exchange -> {
          String attemptId = exchange.getRequestHeaders().getFirst("Keymine-Attempt-Id");
          if (attemptId != null) {
            exchange
                .getResponseHeaders()
                .set(
                    "Keymine-Attempt-Active", String.valueOf(activeAttemptIds.contains(attemptId)));
          }
          sendJson(exchange, 200, "{'id': '" + id + "', 'leader': true}");
        });
    server.createContext("/api", handler);
    server.start();
    servers.add(server);
  }

  private CommandResult runCommand(Object... arguments) throws IOException {
    List<String> urls =
        servers.stream().map(each -> "http://127.0.0.1:" + each.getAddress().getPort()).toList();
    Path config =
        Files.writeString(
            directory.resolve("client.properties"), new ClientConfig(urls, "token", null).format());
    return CommandResult.runCommand(Map.of("KEYMINE_CONFIG", config.toString()), arguments);
  }

  private static void sendJson(HttpExchange exchange, int status, String json) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    sendResponse(exchange, status, json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body);
    }
  }

  private static void sendFirstHalf(HttpExchange exchange, byte[] body) throws IOException {
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(body, 0, body.length / 2);
    exchange.getResponseBody().flush();
  }

  private static byte[] createBackup(int jobCount) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (ZipOutputStream archive = new ZipOutputStream(content)) {
      archive.putNextEntry(new ZipEntry(BackupEntries.MANIFEST));
      archive.write(
          """
          {"job_count": %d, "created_at": "2027-01-01T00:00:00Z", "version": "0.4.0", "result_bytes": 0,
           "omitted_unfinished_job_count": 0, "omitted_upload_count": 0}
          """
              .formatted(jobCount)
              .getBytes(StandardCharsets.UTF_8));
    }
    return content.toByteArray();
  }
}
