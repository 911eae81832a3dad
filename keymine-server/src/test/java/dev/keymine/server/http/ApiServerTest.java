package dev.keymine.server.http;

import static dev.keymine.testsupport.Conditions.pollCondition;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.keymine.api.JobOptions;
import dev.keymine.api.JobState;
import dev.keymine.api.JobStatistics;
import dev.keymine.api.JobView;
import dev.keymine.api.cluster.User;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.raft.model.FileContent;
import dev.keymine.report.file.ResultFile;
import dev.keymine.server.service.ClusterService;
import dev.keymine.server.service.NodeStatus;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The HTTP protocol, byte by byte, over a service that holds one result. */
class ApiServerTest {
  private static final String FINAL_CHUNK = "\r\n0\r\n\r\n";

  @TempDir Path directory;
  private ClusterService service;
  private ApiServer server;

  /** Blocks the requests for the result while a test holds it. */
  private final ReentrantLock resultLock = new ReentrantLock();

  private void writeResult(int checkedLevel) throws IOException {
    ProfileResult result =
        new ProfileResult(
            List.of(new ColumnStatistics("a", 0, 1), new ColumnStatistics("b", 0, 1)),
            3,
            new int[] {0, 1},
            false,
            false,
            new int[0],
            List.of(new int[0], new int[] {0}, new int[] {1}),
            List.of(new ItemBlock(new long[][] {{0b010}}, new long[][] {{0b101}})),
            checkedLevel,
            List.of());
    try (OutputStream output = Files.newOutputStream(getResultFile())) {
      ResultFile.write(result, output);
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    writeResult(2);
    JobView job =
        JobView.builder()
            .setId("1")
            .setSnapshot("table")
            .setSnapshotId("table-id")
            .setOwner("admin")
            .setOptions(JobOptions.DEFAULT)
            .setState(JobState.COMPLETE)
            .setCheckedLevel(2)
            .setKeyCount(1)
            .setDependencyCount(1)
            .setStatistics(new JobStatistics(0, 0, 0, 0, Map.of(), List.of(), Map.of(), null, null))
            .build();
    service =
        (ClusterService)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClusterService.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "authenticate" -> User.ADMIN;
                      case "getResultContent", "getLatestResultContent" -> getResultContent();
                      case "getJob" -> job;
                      case "submitJob" -> {
                        var _ = getResultFile();
                        throw new KeymineException(ErrorCode.NOT_FOUND, "No snapshot");
                      }
                      case "getNodeStatus" ->
                          new NodeStatus("coordinator-0", true, true, null, List.of(), null);
                      default -> throw new UnsupportedOperationException(method.getName());
                    });
    server =
        ApiServer.start(service, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void endsAWholeResultWithTheFinalChunk() throws IOException {
    assertThat(sendRequest("GET /api/v1/jobs/1/result?format=canonical HTTP/1.1"))
        .startsWith("HTTP/1.1 200")
        .contains("FD 0->1\n", "UCC 0\n")
        .endsWith(FINAL_CHUNK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"result?format=canonical&", "items?", "summary?", "file?"})
  void describesTheResultThatItSendsAndNotTheJobsLaterState(String resource) throws IOException {
    String request = "GET /api/v1/jobs/1/" + resource + "interim=true HTTP/1.1";
    assertThat(sendRequest(request))
        .contains("Keymine-Job-State: complete\r\n", "Keymine-Checked-Level: 2\r\n");

    // The job has become complete since its interim result was selected.
    writeResult(1);
    assertThat(sendRequest(request))
        .contains("Keymine-Job-State: partial\r\n", "Keymine-Checked-Level: 1\r\n");
  }

  @Test
  void omitsTheFinalChunkAfterAFailureInTheMiddleOfAResult() throws IOException {
    byte[] file = Files.readAllBytes(getResultFile());
    int firstBlockOffset = 8;
    file[firstBlockOffset] ^= 1;
    Files.write(getResultFile(), file);
    assertThat(sendRequest("GET /api/v1/jobs/1/result?format=csv HTTP/1.1"))
        .startsWith("HTTP/1.1 200")
        .contains("Transfer-Encoding: chunked")
        .doesNotEndWith(FINAL_CHUNK);
  }

  @Test
  void refusesAResultOverHttp10() throws IOException {
    assertThat(sendRequest("GET /api/v1/jobs/1/result HTTP/1.0")).contains(" 426 ");
  }

  @Test
  void refusesTheSeventeenthConcurrentResultRequestOfAUser() throws Exception {
    String request = "GET /api/v1/jobs/1/file HTTP/1.1";
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      resultLock.lock();
      try {
        for (int i = 0; i < 16; i++) {
          var _ = executor.submit(() -> sendRequest(request));
        }
        for (int i = 0; i < 1000 && resultLock.getQueueLength() < 16; i++) {
          Thread.sleep(10);
        }
        assertThat(sendRequest(request)).startsWith("HTTP/1.1 429").contains("limit of 16");
      } finally {
        resultLock.unlock();
      }
    }
    assertThat(sendRequest(request)).startsWith("HTTP/1.1 200");
  }

  @Test
  void readsFourLargeBodiesOfAUserAtATime() throws Exception {
    String body = "{\"snapshot\": \"table\"}";
    String largeBody = body + " ".repeat(1 << 20);
    List<Future<String>> responses = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      resultLock.lock();
      try {
        for (int i = 0; i < 30; i++) {
          responses.add(executor.submit(() -> postJob(largeBody)));
        }
        waitUntil(() -> resultLock.getQueueLength() >= 4);
        assertThat(pollCondition(() -> resultLock.getQueueLength() > 4, Duration.ofMillis(500)))
            .isFalse();
        responses.add(executor.submit(() -> postJob(body)));
        waitUntil(() -> resultLock.getQueueLength() == 5);
      } finally {
        resultLock.unlock();
      }
    }
    assertThat(responses).map(Future::get).allMatch(text -> text.startsWith("HTTP/1.1 404"));
  }

  @Test
  void refusesALargeBodyBeforeItIsSent() throws IOException {
    assertThat(
            sendRequest(
                "POST /api/v1/jobs HTTP/1.1\r\nContent-Length: " + (Exchange.MAX_BODY_BYTES + 1)))
        .startsWith("HTTP/1.1 413")
        .contains("limit_exceeded");
  }

  @Test
  void servesNoResourceOutsideTheWebDirectory() throws IOException {
    for (String path :
        List.of(
            "/../META-INF/MANIFEST.MF",
            "/%2e%2e/index.html",
            "/dev/keymine/server/http/openapi.yaml")) {
      assertThat(sendRequest("GET " + path + " HTTP/1.1"))
          .as(path)
          .containsPattern("^HTTP/1.1 40[04]")
          .contains("\"error\"");
    }
  }

  @Test
  void refusesPlainHttpOffLoopback() {
    InetSocketAddress address = InetSocketAddress.createUnresolved("coordinator.invalid", 0);
    assertThatThrownBy(() -> ApiServer.start(service, address, null))
        .hasMessageContaining("needs TLS");
    assertThatThrownBy(() -> ApiServer.start(service, new InetSocketAddress(0), null))
        .hasMessageContaining("needs TLS");
  }

  @Test
  void describesExactlyTheRoutesInOpenApi() throws IOException {
    JsonNode description =
        new YAMLMapper()
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .readTree(ApiServer.class.getResourceAsStream("openapi.yaml"));
    List<String> described = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : description.get("paths").properties()) {
      for (Map.Entry<String, JsonNode> operation : path.getValue().properties()) {
        if (operation.getKey().equals("parameters")) {
          continue;
        }
        List<String> parameters =
            operation
                .getValue()
                .path("parameters")
                .valueStream()
                .map(parameter ->
                    parameter.has("$ref")
                        ? description.at(parameter.get("$ref").asText().substring(1))
                        : parameter)
                .map(parameter -> parameter.get("name").asText())
                .toList();
        described.add(
            formatRoute(
                operation.getKey(),
                path.getKey(),
                operation.getValue().has("security"),
                parameters));
      }
    }
    assertThat(new ApiHandler(service).getRoutes())
        .map(route ->
            formatRoute(
                route.method(),
                route.pathTemplate(),
                route.access() == Route.Access.PUBLIC,
                route.queryParameters()))
        .containsExactlyInAnyOrderElementsOf(described);
  }

  private static String formatRoute(
      String method, String path, boolean isPublic, List<String> parameters) {
    return method.toUpperCase(Locale.ROOT)
        + " "
        + path
        + " public="
        + isPublic
        + new TreeSet<>(parameters);
  }

  private FileContent getResultContent() {
    Path file = getResultFile();
    return () -> Files.newByteChannel(file);
  }

  private Path getResultFile() {
    resultLock.lock();
    try {
      return directory.resolve("result");
    } finally {
      resultLock.unlock();
    }
  }

  private String postJob(String body) throws IOException {
    return sendRequest("POST /api/v1/jobs HTTP/1.1\r\nContent-Length: " + body.length(), body);
  }

  private String sendRequest(String head) throws IOException {
    return sendRequest(head, "");
  }

  private String sendRequest(String head, String body) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.setSoTimeout(10_000);
      String headers =
          "\r\nHost: localhost\r\nAuthorization: Bearer token\r\nConnection: close\r\n\r\n";
      socket.getOutputStream().write((head + headers + body).getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
