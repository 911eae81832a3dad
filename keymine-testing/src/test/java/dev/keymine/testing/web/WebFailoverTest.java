package dev.keymine.testing.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keymine.cli.cluster.ClusterSettings;
import dev.keymine.cli.cluster.LocalCluster;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.ClientConfig;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.openqa.selenium.By;

/** Drives the web page over HTTPS while the leader of three coordinator processes fails. */
@Execution(ExecutionMode.SAME_THREAD)
class WebFailoverTest {
  private static Path downloadDirectory;
  private static Browser browser;
  private static LocalCluster cluster;
  private static ClientConfig config;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    downloadDirectory = directory;
    browser = new Browser(directory);
    Path dataRoot = Files.createDirectory(directory.resolve("data"));
    cluster =
        LocalCluster.create(
            directory.resolve("cluster"),
            new ClusterSettings(1, 3, dataRoot, false, 0, 0, 0, /* tlsOnLoopback= */ true));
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
    killNode(formerLeader.getString("id"));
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

  @Test
  void linksToAnotherCoordinatorSoonAfterTheLeaderIsPaused()
      throws IOException, InterruptedException {
    JsonObject leader = getLeader();
    signIn(leader.getString("url"));
    sendSignal("STOP", leader.getString("id"));
    try {
      long startNanos = System.nanoTime();
      browser.waitForText("Continue on");
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(15));
      assertThat(browser.listTexts("main.stale")).hasSize(1);
      assertThat(getLeader().getString("id")).isNotEqualTo(leader.getString("id"));
      browser.click(By.cssSelector("#alert a"));
      browser.typeText("token", config.token() + "\n");
      browser.clickLabel("Workers");
      browser.waitForText(leader.getString("id") + " down");
      browser.saveScreenshot("coordinator-down");
      browser.clickLabel("Sign out");
    } finally {
      sendSignal("CONT", leader.getString("id"));
    }
  }

  @Test
  void completesASignInOnceALeaderExists() throws IOException {
    JsonObject leader = getLeader();
    browser.openUrl(leader.getString("url"));
    long termCount = countLeaderTerms(leader.getString("id"));
    for (LocalCluster.Node node : cluster.listNodes()) {
      if (node.role().equals("coordinator") && !node.id().equals(leader.getString("id"))) {
        killNode(node.id());
      }
    }
    // The admin's token needs no majority, so it signs in until the leader has stepped down.
    ApiClient client = new ApiClient(config, Duration.ofSeconds(1), _ -> {});
    browser.waitUntil(
        "the end of the leader's term",
        _ -> catchThrowable(() -> client.send(ApiRequest.create("GET", "user"))) != null);
    browser.typeText("token", config.token() + "\n");
    browser.waitUntil("an error", page -> page.findElement(By.id("alert")).isDisplayed());
    browser.waitForText("retries until a leader answers");
    cluster.startNodes();
    // The page either continues, or links to the new leader.
    String leaderUrl = getLeader().getString("url");
    if (leaderUrl.equals(leader.getString("url"))) {
      browser.waitForText("Queue");
      // A session survives navigation, and the next test expects the sign-in form.
      browser.clickLabel("Sign out");
    } else {
      String text = browser.waitForText("Continue on " + URI.create(leaderUrl).getAuthority());
      // Only a further term of the former leader can have completed the sign-in.
      boolean hasLedAgain = countLeaderTerms(leader.getString("id")) > termCount;
      browser.clickLabel(hasLedAgain && text.contains("Sign out") ? "Sign out" : "Cancel");
    }
    assertThat(browser.getFieldValue("token")).isEmpty();
  }

  @Test
  void uploadsProfilesAndDownloadsAcrossAFailover() throws IOException {
    JsonObject formerLeader = getLeader();
    assertThat(formerLeader.getString("url")).startsWith("https:");
    signIn(formerLeader.getString("url"));
    browser.clickLabel("Upload");
    browser.typeText(
        "file",
        Files.writeString(downloadDirectory.resolve("pairs.csv"), "a,b\n1,5\n2,5\n").toString());
    browser.click(By.cssSelector("button[type=submit]"));
    browser.clickLabel("Profile");
    browser.clickLabel("Submit");
    browser.waitForText("Best keys");
    killNode(formerLeader.getString("id"));
    String leaderAddress = URI.create(getLeader().getString("url")).getAuthority();
    browser.clickLabel("Export");
    browser.clickLabel("Continue on " + leaderAddress + ".");
    browser.typeText("token", config.token() + "\n");
    browser.clickLabel("CSV");
    Path file = downloadDirectory.resolve("pairs-csv.csv");
    browser.waitUntil("the download", _ -> file.toFile().length() > 0);
    assertThat(file).content().contains("key,\"a\",1,");
    browser.clickLabel("Sign out");
    cluster.startNodes();
  }

  @Test
  void continuesOnAFollowerThatStillNamesTheFailedLeader() {
    String leaderUrl = getLeader().getString("url");
    signIn(leaderUrl);
    // Only the page loses the leader, so the followers name it for as long as the test takes.
    browser.runScript(
        """
        window.isFormerPage = true;
        XMLHttpRequest.prototype.send = function() { this.dispatchEvent(new Event('error')); };
        window.fetch = () => Promise.reject(new TypeError());
        """);
    browser.runWithFrozenClock(() -> {
      browser.click(By.cssSelector("#alert a"));
      browser.waitUntil(
          "another page", _ -> browser.runScript("return window.isFormerPage").equals("null"));
      browser.waitForText("Sign in");
    });
    assertThat(browser.getUrl()).doesNotStartWith(leaderUrl);
  }

  @Test
  void keepsTheSessionIfOnlyTheBrowserWasOffline() {
    String leaderUrl = getLeader().getString("url");
    signIn(leaderUrl);
    browser.clickLabel("Upload");
    browser.waitForText("CSV options");
    browser.setOffline(true);
    try {
      // This view does not poll, so its error stays.
      browser.clickLabel("New job");
      browser.waitForText("Continue on");
    } finally {
      browser.setOffline(false);
    }
    browser.click(By.cssSelector("#alert a"));
    browser.waitForText("answers again");
    browser.reloadPage();
    browser.clickLabel("Jobs");
    browser.waitForText("Queue");
    assertThat(browser.getUrl()).startsWith(leaderUrl);
    browser.clickLabel("Sign out");
  }

  @Test
  void returnsFromAFollowerToALeaderThatHasNotFailed() {
    String leaderUrl = getLeader().getString("url");
    browser.openUrl(findFollowerUrl(leaderUrl) + "/?failed_url=" + leaderUrl + "#/workers");
    browser.typeText("token", config.token() + "\n");
    browser.waitForText("Running drivers");
    assertThat(browser.getUrl()).startsWith("https:").endsWith("/#/workers");
    browser.clickLabel("Sign out");
  }

  @Test
  void linksToAnotherCoordinatorIfTheLeaderFailsBeforeTheSignIn() throws IOException {
    JsonObject leader = getLeader();
    browser.openUrl(leader.getString("url"));
    browser.waitForText("Token");
    killNode(leader.getString("id"));
    try {
      browser.typeText("token", config.token() + "\n");
      browser.click(By.cssSelector("#alert a"));
      browser.typeText("token", config.token() + "\n");
      browser.waitForText("Queue");
      browser.clickLabel("Sign out");
    } finally {
      cluster.startNodes();
    }
  }

  @Test
  void refusesAWrongTokenAndEndsASessionOverHttps() {
    browser.openUrl(findFollowerUrl(getLeader().getString("url")));
    browser.typeText("token", "wrong\n");
    browser.waitForText("unknown or revoked");
    browser.typeText("token", config.token() + "\n");
    browser.waitForText("Queue");
    browser.reloadPage();
    browser.waitForText("Queue");
    assertThat(browser.getUrl()).startsWith("https:");
    assertThat(browser.runScript("return JSON.stringify([localStorage, sessionStorage])"))
        .contains("keymine.session")
        .doesNotContain(config.token());
    browser.clickLabel("Sign out");
    browser.reloadPage();
    assertThat(browser.waitForText("Token")).doesNotContain("Queue");
  }

  @Test
  void asksForTheTokenOnlyAtTheNextLeader() throws IOException {
    JsonObject leader = getLeader();
    String leaderUrl = leader.getString("url");
    // The target of "Continue on", before the followers notice the failure.
    browser.runWithFrozenClock(() ->
        browser.openUrl(findFollowerUrl(leaderUrl) + "/?failed_url=" + leaderUrl + "#/workers"));
    assertThat(browser.waitForText("Sign in")).doesNotContain("Token");
    browser.saveScreenshot("waiting-for-leader");
    killNode(leader.getString("id"));
    try {
      browser.typeText("token", config.token() + "\n");
      browser.waitForText(leader.getString("id") + " down");
      browser.clickLabel("Sign out");
    } finally {
      cluster.startNodes();
    }
  }

  @Test
  void offersNoOtherCoordinatorIfAWorkerFails() throws IOException {
    signIn(getLeader().getString("url"));
    browser.clickLabel("Upload");
    browser.typeText(
        "file",
        Files.writeString(downloadDirectory.resolve("lost.csv"), "a,b\n1,5\n2,5\n").toString());
    browser.click(By.cssSelector("button[type=submit]"));
    browser.selectValue("lhs", "a");
    killNode("worker-0");
    try {
      browser.clickLabel("Check");
      assertThat(browser.waitForAlert()).contains("worker").doesNotContain("Continue on");
    } finally {
      browser.clickLabel("Sign out");
      cluster.startNodes();
    }
  }

  private static String findFollowerUrl(String leaderUrl) {
    return config.coordinators().stream()
        .filter(url -> !url.equals(leaderUrl))
        .findFirst()
        .orElseThrow();
  }

  private static long countLeaderTerms(String nodeId) throws IOException {
    long count =
        Files.readAllLines(downloadDirectory.resolve("cluster/logs/" + nodeId + ".log")).stream()
            .filter(line -> line.contains("Scheduling as the leader of term"))
            .count();
    assertThat(count).as("the terms in the log of %s", nodeId).isPositive();
    return count;
  }

  private static void killNode(String nodeId) {
    ProcessHandle process = cluster.findProcess(nodeId).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
  }

  private static void sendSignal(String signal, String nodeId)
      throws IOException, InterruptedException {
    long pid = cluster.findProcess(nodeId).orElseThrow().pid();
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor())
        .isZero();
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
