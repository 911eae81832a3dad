package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.UploadRequest;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.ClientConfig;
import dev.keymine.client.RemoteSnapshots;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.testsupport.Conditions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client behind a proxy that drops one response, while others change the cluster. */
class RetryOutcomeTest {
  private static final String COORDINATOR_ID = "coordinator-0";
  private static final byte[] ROWS = "id\n1\n2\n".getBytes(StandardCharsets.UTF_8);

  @TempDir Path directory;
  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final AtomicReference<Callable<?>> nextFault = new AtomicReference<>();
  private final CompletableFuture<Object> faultOutcome = new CompletableFuture<>();
  private TestCluster cluster;
  private TestApi api;
  private HttpServer proxy;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory, 1, 1);
    api = new TestApi(cluster);
    Files.write(cluster.getDataRoot("worker-0").resolve("table.csv"), ROWS);
    proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", this::forwardRequest);
    proxy.start();
  }

  @AfterEach
  void stopCluster() {
    proxy.stop(0);
    httpClient.close();
    api.close();
  }

  @Test
  void deletesAJobASeriesASnapshotAndAWorker() throws Exception {
    createClient(cluster.getAdminToken()).send(createSnapshotRequest());
    String jobPath = api.submitJob("{'snapshot': 'table'}", cluster.getAdminToken());
    api.awaitCompletion(jobPath);
    api.sendAsAdmin("PUT", "/series/nightly", "{'row_count': 1}");
    cluster.stopWorker("worker-0");

    for (String path :
        List.of(jobPath, "/series/nightly", "/snapshots/table", "/workers/worker-0")) {
      sendWithLostResponse(ApiRequest.create("DELETE", path.substring(1).split("/")), () -> true);

      assertThat(api.sendJson("DELETE", path, "", cluster.getAdminToken()).statusCode())
          .isEqualTo(404);
    }
  }

  @Test
  void reportsThatAUserHasNeverExisted() {
    assertThatThrownBy(
            () -> sendWithLostResponse(ApiRequest.create("DELETE", "users", "ana"), () -> true))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
  }

  @Test
  void revokesNoLaterUserOfTheSameNameAfterARestartOfTheLeader() throws Exception {
    api.addUser("{'name': 'ana'}");

    sendWithLostResponse(
        ApiRequest.create("DELETE", "users", "ana"),
        () -> {
          restartCoordinator();
          return api.addUser("{'name': 'ana'}");
        });

    assertThat(api.getStatus("/user", (String) faultOutcome.get())).isEqualTo(200);
  }

  @Test
  void undoesNoLaterChangeOfASeries() throws Exception {
    sendWithLostResponse(
        ApiRequest.create("PUT", "series", "nightly")
            .withBody(new JsonObject().set("row_count", 1)),
        () -> api.sendAsAdmin("PUT", "/series/nightly", "{'row_count': 2}"));

    assertThat(api.getJson("/series").at("/series/0/baseline/row_count").asInt()).isEqualTo(2);
  }

  @Test
  void undoesNoLaterRemovalOfAReader() throws Exception {
    String token = api.addUser("{'name': 'ana'}");
    createClient(cluster.getAdminToken()).send(createSnapshotRequest());

    sendWithLostResponse(
        ApiRequest.create("POST", "snapshots", "table", "readers")
            .withBody(new JsonObject().set("add", List.of("ana"))),
        () -> api.sendAsAdmin("POST", "/snapshots/table/readers", "{'remove': ['ana']}"));

    assertThat(api.getStatus("/snapshots/table", token)).isEqualTo(403);
  }

  @Test
  void rotatesAndRevokesTheCallersOwnToken() throws Exception {
    String firstToken = api.addUser("{'name': 'ana', 'admin': true}");
    String secondToken = Identifiers.generateToken();

    nextFault.set(() -> true);
    JsonObject response =
        createClient(firstToken)
            .send(
                ApiRequest.create("POST", "users", "ana", "token")
                    .withBody(new JsonObject().set("token", secondToken)));
    nextFault.set(() -> true);
    createClient(secondToken).send(ApiRequest.create("DELETE", "users", "ana"));

    assertThat(response).containsEntry("token", secondToken);
    assertThatThrownBy(
            () -> createClient(secondToken).send(ApiRequest.create("DELETE", "users", "ana")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void returnsAValidTokenThatTheLeaderHasGenerated() throws Exception {
    api.addUser("{'name': 'ana'}");

    JsonObject response =
        sendWithLostResponse(
            ApiRequest.create("POST", "users", "ana", "token").withBody(new JsonObject()),
            () -> true);

    assertThat(api.getStatus("/user", response.getString("token"))).isEqualTo(200);
  }

  @Test
  void returnsItsSnapshotOfATableThatHasChangedSinceButRefusesARerun() throws Exception {
    JsonObject snapshot =
        sendWithLostResponse(
            createSnapshotRequest(),
            () ->
                Files.writeString(cluster.getDataRoot("worker-0").resolve("table.csv"), "id\n3\n"));

    assertThat(snapshot.getString("id"))
        .isEqualTo(api.getJson("/snapshots/table").get("id").asText());
    assertThatThrownBy(() -> createClient(cluster.getAdminToken()).send(createSnapshotRequest()))
        .hasMessageContaining("has changed");
  }

  @Test
  void createsNoSnapshotAgainThatWasDeletedSince() throws Exception {
    assertThatThrownBy(() ->
            sendWithLostResponse(
                createSnapshotRequest(), () -> api.sendAsAdmin("DELETE", "/snapshots/table", "")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);

    assertThat(api.getJson("/snapshots").get("snapshots")).isEmpty();
  }

  @Test
  void uploadsAFileWhoseOptionsExceedTheLimitOfAUrl() throws Exception {
    String name = "a".repeat(128);
    api.addUser("{'name': '" + name + "'}");
    UploadRequest request = createUploadRequest("orders", Collections.nCopies(100, name));
    Path file = Files.write(directory.resolve("orders.csv"), ROWS);

    JsonObject snapshot =
        new RemoteSnapshots(createClient(cluster.getAdminToken())).uploadFile(request, file);

    assertThat(snapshot.getStrings("readers")).containsOnly(name);
    assertThat(snapshot.getLong("row_count")).isEqualTo(2);
  }

  @Test
  void countsNoAbandonedAttemptAgainstTheQuotaOfItsRetry() {
    cluster.setUploadQuota(ROWS.length);
    restartCoordinator();
    InputStream abandoned =
        new InputStream() {
          @Override
          public int read() throws IOException {
            assertThatThrownBy(() -> uploadRows("other", new ByteArrayInputStream(ROWS)))
                .hasMessageContaining("wait for");
            uploadRows("orders", new ByteArrayInputStream(ROWS));
            throw new IOException("The connection was closed");
          }
        };

    assertThatThrownBy(() -> uploadRows("orders", abandoned)).hasMessageContaining("was closed");

    assertThat(cluster.getLeader().listSnapshots(User.ADMIN)).hasSize(1);
  }

  @Test
  void readsTheWholeBodyOfARepeatedRequest() throws IOException {
    createClient(cluster.getAdminToken()).send(createSnapshotRequest());
    String body = "{\"snapshot\": \"table\"}" + " ".repeat(3 << 20);
    String request =
        "POST /api/v1/jobs HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nIdempotency-Key: k\r\nContent-Length: %d\r\n\r\n"
            .formatted(cluster.getAdminToken(), body.length());
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), api.getPort())) {
      InputStream responses = socket.getInputStream();
      socket.getOutputStream().write((request + body).getBytes(StandardCharsets.UTF_8));
      assertThat(responses.readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
    }

    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), api.getPort())) {
      InputStream responses = socket.getInputStream();
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      assertThat(responses.readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
      String nextRequest = "GET /absent HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write((body + nextRequest).getBytes(StandardCharsets.UTF_8));

      assertThat(responses.readAllBytes()).asString().contains("HTTP/1.1 404");
    }
  }

  @Test
  void restoresABackupOfWhichSomethingWasDeletedSince() throws Exception {
    createClient(cluster.getAdminToken()).send(createSnapshotRequest());
    Path backup = directory.resolve("backup.zip");
    try (OutputStream output = Files.newOutputStream(backup)) {
      cluster.getLeader().prepareBackup(User.ADMIN).writeContent(output);
    }
    api.sendAsAdmin("DELETE", "/snapshots/table", "");

    sendWithLostResponse(
        ApiRequest.create("POST", "restore").withFile(backup),
        () -> api.sendAsAdmin("DELETE", "/snapshots/table", ""));

    assertThat(api.getJson("/snapshots").get("snapshots")).isEmpty();
  }

  /** A proxy may end a request's direction of the connection, and still forward the response. */
  @ParameterizedTest
  @ValueSource(strings = {"jobs", "restore", "uploads?snapshot=a&file_name=a.csv&size_bytes=99"})
  void asksForARetryOfABodyThatWasCut(String target) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), api.getPort())) {
      String request =
          "POST /api/v1/%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: 99\r\n\r\n{"
              .formatted(target, cluster.getAdminToken());
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      socket.shutdownOutput();

      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .startsWith("HTTP/1.1 503");
    }
  }

  private void uploadRows(String name, InputStream content) {
    cluster
        .getLeader()
        .uploadFile(User.ADMIN, createUploadRequest(name, List.of()), content, () -> false);
  }

  private static UploadRequest createUploadRequest(String name, List<String> readers) {
    return new UploadRequest(
        name, "orders.csv", ROWS.length, 3_600_000, InputOptions.DEFAULT, readers, "request");
  }

  private static ApiRequest createSnapshotRequest() {
    return ApiRequest.create("POST", "snapshots")
        .withBody(
            new JsonObject().set("name", "table").set("path", "table.csv").set("expect_shards", 1),
            "nightly");
  }

  private void restartCoordinator() {
    cluster.stopCoordinator(COORDINATOR_ID);
    cluster.startCoordinator(COORDINATOR_ID);
    cluster.waitForLiveWorkers(1);
    api.followLeader();
  }

  /** Runs {@code fault} between the first execution of {@code request} and its retry. */
  private JsonObject sendWithLostResponse(ApiRequest request, Callable<?> fault) {
    nextFault.set(fault);
    try {
      return createClient(cluster.getAdminToken()).send(request);
    } finally {
      assertThat(nextFault).hasNullValue();
      assertThat(faultOutcome).isCompleted();
    }
  }

  private ApiClient createClient(String token) {
    String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
    return new ApiClient(new ClientConfig(List.of(url), token, null), Conditions.TIMEOUT, _ -> {});
  }

  /** Serves one request at a time, so that no retry overtakes a fault. */
  private void forwardRequest(HttpExchange exchange) {
    try (exchange) {
      // The limit of common proxies.
      if (exchange.getRequestURI().toString().length() > 8192) {
        exchange.sendResponseHeaders(414, -1);
        return;
      }
      HttpRequest.Builder request =
          HttpRequest.newBuilder(
                  URI.create("http://127.0.0.1:" + api.getPort() + exchange.getRequestURI()))
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      for (String name : List.of("Authorization", "Idempotency-Key")) {
        exchange
            .getRequestHeaders()
            .getOrDefault(name, List.of())
            .forEach(value -> request.header(name, value));
      }
      HttpResponse<byte[]> response =
          httpClient.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      // A late poll of /health may belong to an earlier request.
      Callable<?> fault =
          exchange.getRequestMethod().equals("GET") ? null : nextFault.getAndSet(null);
      if (fault != null) {
        faultOutcome.complete(fault.call());
        return;
      }
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(
          response.statusCode(), response.body().length == 0 ? -1 : response.body().length);
      exchange.getResponseBody().write(response.body());
    } catch (Exception e) {
      throw KeymineException.from(e);
    }
  }
}
