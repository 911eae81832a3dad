package dev.keymine.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.keymine.api.JobOptions;
import dev.keymine.api.cluster.User;
import dev.keymine.cli.CommandResult;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.ClientConfig;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.security.CertificateAuthority;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.rpc.security.NodeIdentity;
import dev.keymine.server.http.ApiServer;
import dev.keymine.server.service.ClusterService;
import dev.keymine.server.service.NodeStatus;
import dev.keymine.testsupport.Conditions;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client against scripted coordinators on loopback. */
class ApiClientTest {
  private static final ApiRequest LIST_JOBS = ApiRequest.create("GET", "jobs");

  private final List<HttpServer> servers = new ArrayList<>();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<String> requestBodies = new CopyOnWriteArrayList<>();
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @AfterEach
  void stopServers() {
    executor.shutdownNow();
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void followsTheLeaderUrlOfAFollower() throws IOException {
    String leader = startServer(exchange -> sendJson(exchange, 200, "{\"id\":\"1\"}"));
    String follower = startServer(exchange -> sendError(exchange, 421, "not_leader", leader));
    assertThat(createClient(follower).send(LIST_JOBS).getString("id")).isEqualTo("1");
  }

  @Test
  void reportsTheLeadersErrorAndNotALaterRedirect() throws IOException {
    String leader = startServer(exchange -> sendError(exchange, 503, "unavailable", null));
    String follower = startServer(exchange -> sendError(exchange, 421, "not_leader", leader));
    ClientConfig config = new ClientConfig(List.of(follower, leader), "token", null);
    assertThatThrownBy(() -> new ApiClient(config, Duration.ZERO, _ -> {}).send(LIST_JOBS))
        .hasMessage("unavailable");
    assertThat(requestBodies).hasSize(3);
  }

  @Test
  void repeatsTheGeneratedRequestIdAfterALostResponse() throws IOException {
    String crashing = startServer(HttpExchange::close);
    String leader = startServer(exchange -> sendJson(exchange, 200, "{}"));
    new RemoteJobs(createClient(crashing, leader)).submitJob("table", JobOptions.DEFAULT, null);
    assertThat(requestBodies).hasSize(2).containsOnly(requestBodies.getFirst());
    assertThat(requestBodies.getFirst()).containsPattern("\"request_id\":\"[-0-9a-f]{36}\"");
  }

  @Test
  void addsAUserWithTheSameTokenAfterALostResponse(@TempDir Path directory) throws IOException {
    List<String> urls =
        List.of(
            startServer(HttpExchange::close),
            startServer(exchange -> sendJson(exchange, 200, "{\"token\":\"1\"}")));
    Path config =
        Files.writeString(
            directory.resolve("client.properties"), new ClientConfig(urls, "token", null).format());
    assertThat(
            CommandResult.runCommand(Map.of(), "user", "add", "ana", "--config", config)
                .exitStatus())
        .isZero();
    assertThat(requestBodies).hasSize(2).containsOnly(requestBodies.getFirst());
    assertThat(requestBodies.getFirst()).containsPattern("\"token\":\"[0-9a-f]{64}\"");
  }

  @Test
  void abandonsACoordinatorThatLostTheLeadershipDuringARequest() throws IOException {
    String deposed =
        startServer(exchange -> {
          if (exchange.getRequestURI().getPath().equals("/health")) {
            sendJson(exchange, 200, "{\"leader\":false}");
          }
        });
    String leader = startServer(exchange -> sendJson(exchange, 200, "{\"id\":\"1\"}"));
    assertThat(createClient(deposed, leader).send(LIST_JOBS).getString("id")).isEqualTo("1");
  }

  @Test
  void leavesAPausedCoordinatorForItsSuccessorWithoutTryingOthers() throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      List<String> followerPaths = new CopyOnWriteArrayList<>();
      String follower =
          startServer(exchange -> {
            followerPaths.add(exchange.getRequestURI().getPath());
            sendJson(exchange, 200, "{\"leader\":false}");
          });
      String leader = startServer(exchange -> sendJson(exchange, 200, "{\"leader\":true}"));
      ApiClient client =
          createClient("http://127.0.0.1:" + paused.getLocalPort(), follower, leader);
      assertThat(client.send(ApiRequest.create("GET", "user"))).containsEntry("leader", true);
      assertThat(followerPaths).containsOnly("/health");
    }
  }

  @Test
  void abandonsAPausedCoordinatorDuringTheTlsHandshake() throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      String leader = startServer(exchange -> sendJson(exchange, 200, "{\"id\":\"1\"}"));
      RemoteJobs jobs =
          new RemoteJobs(createClient("https://127.0.0.1:" + paused.getLocalPort(), leader));
      assertThat(jobs.submitJob("table", JobOptions.DEFAULT, null)).containsEntry("id", "1");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsOnlyACoordinatorOfTheConfiguredAuthority(
      boolean isCoordinator, @TempDir Path directory) {
    NodeIdentity node = new NodeIdentity("node", isCoordinator);
    NodeCredentials credentials =
        NodeCredentials.load(
            CertificateAuthority.create(directory.resolve("own"))
                .issueCredentials(node, List.of("127.0.0.1")),
            node);
    CertificateAuthority.create(directory.resolve("other"));
    ClusterService service =
        (ClusterService)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClusterService.class},
                (_, _, _) -> User.ADMIN);
    try (ApiServer server =
        ApiServer.start(
            service,
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            credentials.getSslContext())) {
      Function<String, JsonObject> getCaller =
          authority ->
              new ApiClient(
                      new ClientConfig(
                          List.of("https://127.0.0.1:" + server.getPort()),
                          "token",
                          directory.resolve(authority + "/ca.pem")),
                      Duration.ofSeconds(10),
                      _ -> {})
                  .send(ApiRequest.create("GET", "user"));
      if (isCoordinator) {
        assertThat(getCaller.apply("own")).containsEntry("name", "admin");
      } else {
        assertThatThrownBy(() -> getCaller.apply("own")).hasMessageContaining("not trusted");
      }
      assertThatThrownBy(() -> getCaller.apply("other")).hasMessageContaining("not trusted");
    }
  }

  @Test
  void retriesAResponseThatIsShorterThanItsContentLength() throws IOException {
    String crashing =
        startServer(exchange -> {
          exchange.sendResponseHeaders(200, 10);
          exchange.getResponseBody().flush();
          throw new IOException("Closes the connection after the header");
        });
    String leader = startServer(exchange -> sendJson(exchange, 200, "{\"id\":\"1\"}"));
    assertThat(createClient(crashing, leader).send(LIST_JOBS)).containsEntry("id", "1");
  }

  @Test
  void resumesATruncatedDownloadWithoutRepeatingBytes() throws IOException {
    String crashing = startServer(exchange -> sendTruncated(exchange, "FD 0->1\nFD"));
    String leader = startServer(exchange -> sendJson(exchange, 200, "FD 0->1\nFD 0->2\n"));
    createClient(crashing, leader).downloadResponse(LIST_JOBS, output);
    assertThat(requestBodies).hasSize(2);
    assertThat(output.toString(StandardCharsets.UTF_8)).isEqualTo("FD 0->1\nFD 0->2\n");
  }

  @Test
  void failsADownloadThatStaysTruncated() throws IOException {
    ApiClient client = createClient(startServer(exchange -> sendTruncated(exchange, "FD 0->1\n")));
    assertThatThrownBy(() -> client.downloadResponse(LIST_JOBS, output))
        .hasMessageContaining("truncated");
    assertThat(output.toString(StandardCharsets.UTF_8)).isEqualTo("FD 0->1\n");
  }

  @Test
  void failsADownloadWhoseRepetitionDiffers() throws IOException {
    String crashing = startServer(exchange -> sendTruncated(exchange, "FD 0->1\n"));
    String leader = startServer(exchange -> sendJson(exchange, 200, "FD 0->2\nFD 0->3\n"));
    assertThatThrownBy(() -> createClient(crashing, leader).downloadResponse(LIST_JOBS, output))
        .hasMessageContaining("differs");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nTransfer-Encoding: chunked\r\n\r\n"
            + "a\r\n{\"id\":\"1\"}\r\n0",
        "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 10\r\n\r\n{\"id\":\"1\"}",
        "HTTP/1.1 503 Unavailable\r\nContent-Type: application/json\r\nContent-Length: 10\r\n\r\n{\"error\":{"
      })
  void retriesAResponseThatIsCutAtAnyByte(String response) throws IOException {
    String leader = startServer(exchange -> sendJson(exchange, 200, "{\"id\":\"1\"}"));
    for (int length = 0; length < response.length(); length++) {
      String prefix = response.substring(0, length);
      try (ServerSocket cutting = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
        executor.execute(() -> answerRequests(cutting, prefix));
        String url = "http://127.0.0.1:" + cutting.getLocalPort();
        output.reset();
        createClient(url, leader).downloadResponse(LIST_JOBS, output);
        assertThat(output.toString(StandardCharsets.UTF_8)).as(prefix).isEqualTo("{\"id\":\"1\"}");
        assertThat(createClient(url, leader).send(LIST_JOBS).findString("id"))
            .as(prefix)
            .isEqualTo("1");
      }
    }
  }

  @Test
  void doesNotCountTheLeadersWorkAsRetryTime() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    String leader = startSlowLeader(() -> requestCount.incrementAndGet() > 1);
    String follower = startServer(exchange -> sendError(exchange, 421, "not_leader", leader));
    assertThat(createClient(follower).send(LIST_JOBS).getString("id")).isEqualTo("1");
  }

  @Test
  void stopsRetryingALongRequestThatAlwaysFails() throws IOException {
    String leader = startSlowLeader(() -> false);
    assertThatThrownBy(() -> createClient(leader).send(LIST_JOBS)).hasMessage("unavailable");
  }

  /** Fails each request for which {@code succeeds} is false, once it has answered two probes. */
  private String startSlowLeader(BooleanSupplier succeeds) throws IOException {
    Semaphore probes = new Semaphore(0);
    return startServer(exchange -> {
      if (exchange.getRequestURI().getPath().equals("/health")) {
        sendJson(exchange, 200, "{\"leader\":true}");
        probes.release();
      } else if (succeeds.getAsBoolean()) {
        sendJson(exchange, 200, "{\"id\":\"1\"}");
      } else {
        probes.acquireUninterruptibly(2);
        sendError(exchange, 503, "unavailable", null);
      }
    });
  }

  /** Sends {@code response} to each request and closes its connection, until the server closes. */
  private static void answerRequests(ServerSocket server, String response) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
            .lines()
            .takeWhile(line -> !line.isEmpty())
            .forEach(_ -> {});
        socket.getOutputStream().write(response.getBytes(StandardCharsets.UTF_8));
      } catch (IOException closed) {
        return;
      }
    }
  }

  @Test
  void refusesPlainHttpOffLoopback() {
    assertThatThrownBy(
            () -> new ClientConfig(List.of("http://coordinator.invalid:7401"), "token", null))
        .hasMessageContaining("must be https");
  }

  @Test
  void readsTheConfigThatItFormats(@TempDir Path directory) throws IOException {
    ClientConfig config =
        new ClientConfig(
            List.of("https://localhost:1/", "http://[::1]:2"),
            "a=b\\:c",
            directory.resolve("c a.pem"));
    Path file = Files.writeString(directory.resolve("client.properties"), config.format());
    assertThat(ClientConfig.load(file, null)).isEqualTo(config);
    assertThat(config.toString()).doesNotContain(config.token());
  }

  @Test
  void sendsOneIdempotencyKeyWithAllAttemptsOfARequest() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    String leader =
        startServer(exchange -> {
          if (exchange.getRequestURI().getPath().equals("/health")) {
            sendJson(exchange, 200, "{\"leader\":true}");
            return;
          }
          keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
          switch (keys.size()) {
            case 1 -> exchange.close();
            case 2 -> sendError(exchange, 503, "unavailable", null);
            default -> sendError(exchange, 404, "not_found", null);
          }
        });
    ApiClient client = createClient(leader);
    client.setRetryTimeout(Conditions.TIMEOUT);

    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> client.send(ApiRequest.create("DELETE", "jobs", "1")))
          .hasMessage("not_found");
    }

    assertThat(keys).hasSize(4).doesNotContainNull();
    assertThat(keys.subList(0, 3)).containsOnly(keys.getFirst()).doesNotContain(keys.getLast());
  }

  @Test
  void stopsSendingAFileToACoordinatorThatItHasAbandoned(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("table.csv");
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.setLength(64 << 20);
    }
    try (ServerSocket paused = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      String leader = startServer(exchange -> sendJson(exchange, 200, "{\"leader\":true}"));
      createClient("http://127.0.0.1:" + paused.getLocalPort(), leader)
          .send(ApiRequest.create("POST", "uploads").withFile(file));

      try (Socket resumed = paused.accept()) {
        assertThat(resumed.getInputStream().readNBytes(64 << 20).length).isLessThan(64 << 20);
      }
    }
  }

  /** The archive exceeds the socket buffers, so the client still writes when it is refused. */
  @Test
  void reportsAnErrorInTheMiddleOfARestore(@TempDir Path directory) throws IOException {
    Path archive = directory.resolve("backup.zip");
    try (RandomAccessFile file = new RandomAccessFile(archive.toFile(), "rw")) {
      file.setLength(256 << 20);
    }
    AtomicInteger refusalCount = new AtomicInteger();
    ClusterService service =
        (ClusterService)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClusterService.class},
                (_, method, _) -> {
                  if (method.getName().equals("restoreBackup")) {
                    refusalCount.incrementAndGet();
                    throw new KeymineException(ErrorCode.DISK_FULL, "The disk is full");
                  }
                  if (method.getName().equals("findReply")) {
                    return null;
                  }
                  // The client polls /health if its transfer takes long.
                  return method.getName().equals("getNodeStatus")
                      ? new NodeStatus("coordinator-0", true, true, null, List.of(), null)
                      : User.ADMIN;
                });
    try (ApiServer server =
        ApiServer.start(
            service, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null)) {
      ApiClient client = createClient("http://127.0.0.1:" + server.getPort());
      Throwable failure =
          catchThrowable(() -> client.send(ApiRequest.create("POST", "restore").withFile(archive)));

      Conditions.waitUntil(() -> refusalCount.get() > 0);
      assertThat(failure).hasMessage("The disk is full");
    }
  }

  private String startServer(HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(executor);
    server.createContext(
        "/",
        exchange -> {
          // Whether the client polls /health depends on the duration of its request.
          if (!exchange.getRequestURI().getPath().equals("/health")) {
            requestBodies.add(
                new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
          }
          handler.handle(exchange);
        });
    server.start();
    servers.add(server);
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static ApiClient createClient(String... urls) {
    return new ApiClient(
        new ClientConfig(List.of(urls), "token", null), Duration.ofMillis(200), _ -> {});
  }

  private static void sendError(
      HttpExchange exchange, int status, String code, @Nullable String leaderUrl)
      throws IOException {
    JsonObject error =
        new JsonObject().set("code", code).set("message", code).set("leader_url", leaderUrl);
    sendJson(exchange, status, new JsonObject().set("error", error).format());
  }

  private static void sendJson(HttpExchange exchange, int status, String body) throws IOException {
    sendChunk(exchange, status, body);
    exchange.close();
  }

  private static void sendTruncated(HttpExchange exchange, String body) throws IOException {
    sendChunk(exchange, 200, body);
    throw new IOException("Closes the connection without the final chunk");
  }

  private static void sendChunk(HttpExchange exchange, int status, String body) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    exchange.getResponseBody().flush();
  }
}
