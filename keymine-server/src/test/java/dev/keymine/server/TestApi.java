package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keymine.server.http.ApiServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The HTTP API of a {@link TestCluster} with one coordinator. Paths are below {@code /api/v1}. */
final class TestApi implements AutoCloseable {
  static final ObjectMapper MAPPER = new ObjectMapper();

  private final HttpClient client = HttpClient.newHttpClient();
  private final TestCluster cluster;
  private ApiServer server;

  TestApi(TestCluster cluster) {
    this.cluster = cluster;
    server = startServer(cluster);
  }

  private static ApiServer startServer(TestCluster cluster) {
    return ApiServer.start(
        cluster.getLeader(), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
  }

  /** Sends later requests to the present leader. */
  void followLeader() {
    server.close();
    server = startServer(cluster);
  }

  int getPort() {
    return server.getPort();
  }

  TestCluster getCluster() {
    return cluster;
  }

  /** Returns the jobs in the order of their submission. */
  List<String> listJobPaths() throws Exception {
    return getJson("/jobs")
        .get("jobs")
        .valueStream()
        .map(job -> "/jobs/" + job.get("id").asText())
        .toList()
        .reversed();
  }

  /** Returns the job's path. */
  String submitJob(String body, String token) throws Exception {
    return "/jobs/"
        + MAPPER.readTree(requireBody(sendJson("POST", "/jobs", body, token))).get("id").asText();
  }

  JsonNode awaitCompletion(String jobPath) throws Exception {
    JsonNode job = getJson(jobPath + "?wait_millis=30000");
    assertThat(job.get("state").asText()).as("%s", job).isEqualTo("complete");
    return job;
  }

  String awaitResult(String jobPath) throws Exception {
    awaitCompletion(jobPath);
    return readResult(jobPath);
  }

  String readResult(String jobPath) throws Exception {
    return getText(jobPath + "/result?format=canonical", cluster.getAdminToken());
  }

  JsonNode getJson(String path) throws Exception {
    return getJson(path, cluster.getAdminToken());
  }

  JsonNode getJson(String path, String token) throws Exception {
    return MAPPER.readTree(getText(path, token));
  }

  String getText(String path, String token) throws Exception {
    return requireBody(sendJson("GET", path, "", token));
  }

  /** Single quotes in {@code body} stand for double quotes. */
  HttpResponse<String> sendJson(String method, String path, String body, String token)
      throws Exception {
    return sendBytes(method, path, body.replace('\'', '"').getBytes(StandardCharsets.UTF_8), token);
  }

  HttpResponse<String> sendBytes(String method, String path, byte[] body, String token)
      throws Exception {
    return client.send(
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + server.getPort() + "/api/v1" + path).normalize())
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  static String requireBody(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isBetween(200, 204);
    return response.body();
  }

  @Override
  public void close() {
    client.close();
    server.close();
    cluster.close();
  }

  /** Sends a request as the built-in admin, and returns the body of its successful response. */
  String sendAsAdmin(String method, String path, String body) throws Exception {
    return requireBody(sendJson(method, path, body, cluster.getAdminToken()));
  }

  /** Returns the user's token. */
  String addUser(String body) throws Exception {
    return MAPPER.readTree(sendAsAdmin("POST", "/users", body)).get("token").asText();
  }

  int getStatus(String path, String token) throws Exception {
    return sendJson("GET", path, "", token).statusCode();
  }

  /** Restores {@code backup}, and confirms all access that it disables. */
  void restoreAndConfirm(byte[] backup) throws Exception {
    requireBody(sendBytes("POST", "/restore", backup, cluster.getAdminToken()));
    for (JsonNode access : getJson("/unconfirmed").get("unconfirmed")) {
      sendAsAdmin("POST", "/users/" + access.get("name").asText() + "/confirm", "{}");
    }
  }
}
