package dev.keymine.testing.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.cluster.ClusterSettings;
import dev.keymine.cli.cluster.LocalCluster;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.ClientConfig;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.openqa.selenium.By;

/**
 * Signs in to the web page of a cluster of separate processes before each test. Screenshots go to
 * target/screenshots.
 */
@Execution(ExecutionMode.SAME_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class WebTestBase {
  Path downloadDirectory;
  Path dataRoot;
  Browser browser;
  LocalCluster cluster;
  ClientConfig config;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    downloadDirectory = Files.createDirectory(directory.resolve("downloads"));
    browser = new Browser(downloadDirectory);
    dataRoot = directory.resolve("data");
    Files.createDirectories(dataRoot.resolve("worker-0"));
    Files.createDirectories(dataRoot.resolve("worker-1"));
    cluster = LocalCluster.create(directory.resolve("cluster"), ClusterSettings.of(2, 1, dataRoot));
    cluster.bindToCurrentProcess();
    cluster.startNodes();
    config = ClientConfig.load(cluster.getClientConfigFile(), null);
  }

  @AfterAll
  void stopCluster() {
    if (cluster != null) {
      cluster.stopNodes();
    }
    if (browser != null) {
      browser.close();
    }
  }

  @BeforeEach
  void signIn() {
    browser.openUrl(config.coordinators().getFirst());
    browser.typeText("token", config.token() + "\n");
    browser.waitForText("Queue");
  }

  @AfterEach
  void signOut() {
    browser.clickLabel("Sign out");
    assertThat(browser.takeConsoleErrors()).isEmpty();
  }

  JsonObject sendRequest(ApiRequest request) {
    return new ApiClient(config, Duration.ofSeconds(30), _ -> {}).send(request);
  }

  String runJob(String snapshotName) {
    return runJob(snapshotName, new JsonObject());
  }

  String runJob(String snapshotName, JsonObject options) {
    JsonObject body = new JsonObject().set("snapshot", snapshotName).set("options", options);
    String jobId = sendRequest(ApiRequest.create("POST", "jobs").withBody(body)).getString("id");
    sendRequest(ApiRequest.create("GET", "jobs", jobId).withParameter("wait_millis", 60_000));
    return jobId;
  }

  /**
   * Waits for {@code message}, which must come from the only refused request, and returns the page.
   */
  String waitForRefusal(int status, String message) {
    String text = browser.waitForText(message);
    assertThat(browser.takeConsoleErrors()).singleElement().asString().contains("" + status);
    return text;
  }

  Path waitForDownload(String fileName) {
    Path file = downloadDirectory.resolve(fileName);
    browser.waitUntil(fileName, _ -> file.toFile().length() > 0);
    return file;
  }

  /** Writes a file, and chooses it in the upload form, which must be open. */
  Path chooseFile(String fileName, String content) throws IOException {
    Path file = Files.writeString(downloadDirectory.resolveSibling(fileName), content);
    browser.typeText("file", file.toString());
    return file;
  }

  void submitUpload() {
    browser.click(By.cssSelector("button[type=submit]:enabled"));
  }

  void killWorker(String workerId) {
    ProcessHandle worker = cluster.findProcess(workerId).orElseThrow();
    worker.destroyForcibly();
    worker.onExit().join();
  }

  /** Uploads a file, and waits for the page of its snapshot. */
  void uploadFile(String fileName, String content) throws IOException {
    browser.clickLabel("Upload");
    chooseFile(fileName, content);
    submitUpload();
    browser.waitForText("No job has used");
  }
}
