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
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Drives the web page while the leader of three coordinator processes fails. */
@Execution(ExecutionMode.SAME_THREAD)
class WebFailoverTest {
  private static Browser browser;
  private static LocalCluster cluster;
  private static ClientConfig config;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    browser = new Browser(directory);
    Path dataRoot = Files.createDirectory(directory.resolve("data"));
    cluster = LocalCluster.create(directory.resolve("cluster"), ClusterSettings.of(1, 3, dataRoot));
    cluster.bindToCurrentProcess();
    cluster.startNodes();
    config = ClientConfig.load(cluster.getClientConfigFile(), null);
  }

  @AfterAll
  static void stopCluster() {
    if (cluster != null) {
      cluster.stopNodes();
    }
    if (browser != null) {
      browser.close();
    }
  }

  @Test
  void signOutAfterAFailoverEndsTheSessionAtTheFormerLeader() throws IOException {
    JsonObject formerLeader = getLeader();
    // Unlike "/", this path is not redirected to the leader.
    String formerPage = formerLeader.getString("url") + "/index.html";
    signIn(formerPage);
    ProcessHandle process = cluster.findProcess(formerLeader.getString("id")).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
    browser.waitForText("Continue on");

    signIn(getLeader().getString("url"));
    browser.clickLabel("Sign out");
    cluster.startNodes();
    browser.navigateBack();
    assertThat(browser.getUrl()).isEqualTo(formerPage);
    assertThat(browser.waitForText("Sign in")).doesNotContain("Sign out");
    browser.reloadPage();
    assertThat(browser.waitForText("Sign in")).doesNotContain("Sign out");
  }

  private static void signIn(String url) {
    browser.openUrl(url);
    browser.typeText("token", config.token() + "\n");
    browser.waitForText("Queue");
  }

  private static JsonObject getLeader() {
    return new ApiClient(config, Duration.ofSeconds(30), _ -> {})
        .send(ApiRequest.create("GET", "coordinators")).getObjects("coordinators").stream()
            .filter(coordinator -> coordinator.getBoolean("leader"))
            .findFirst()
            .orElseThrow();
  }
}
