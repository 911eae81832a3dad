package dev.keymine.cli;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.client.json.JsonObject;
import dev.keymine.common.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.apache.commons.io.FileUtils;

/** One follower of three coordinators is paused while the other restarts, so the cluster waits. */
final class CoordinatorOutage implements AutoCloseable {
  private final ClusterFixture fixture;
  private final String pausedId;
  private final JsonObject restartedCoordinator;

  CoordinatorOutage(ClusterFixture fixture) {
    this.fixture = fixture;
    List<JsonObject> followers = fixture.listCoordinators(false);
    // Clients ask the first coordinator first, so that one keeps running.
    pausedId = followers.getLast().getString("id");
    restartedCoordinator = followers.getFirst();
    sendSignal("STOP");
    fixture.killNode(restartedCoordinator.getString("id"));
    fixture.cluster().startNode(restartedCoordinator.getString("id"));
  }

  String getPausedId() {
    return pausedId;
  }

  String getRestartedUrl() {
    return restartedCoordinator.getString("url");
  }

  /** Returns once the restarted coordinator reports that it waits for the paused one. */
  void waitUntilReported(DescribedApi api) {
    Instant deadline = Instant.now().plusSeconds(60);
    while (!fetchAwaitedIds(api).equals(List.of(pausedId))) {
      assertThat(Instant.now()).as("waiting_for is [%s] in time", pausedId).isBefore(deadline);
      Futures.sleep(Duration.ofMillis(100));
    }
  }

  /**
   * Resumes the paused coordinator, which must exit since a forced rejoin has excluded it. Then
   * replaces it, and waits until all are ready.
   */
  @Override
  public void close() throws IOException {
    sendSignal("CONT");
    waitUntil(pausedId + " has exited", () -> fixture.cluster().findProcess(pausedId).isEmpty());
    FileUtils.deleteDirectory(fixture.cluster().getStateDirectory(pausedId).toFile());
    fixture.cluster().startNodes();
  }

  private List<String> fetchAwaitedIds(DescribedApi api) {
    try {
      String body = api.sendUnchecked(getRestartedUrl(), null, "GET", "/ready", "").body();
      return JsonObject.parse(body.getBytes(StandardCharsets.UTF_8)).getStrings("waiting_for");
    } catch (AssertionError _) {
      // The request failed, because the port is not open yet.
      return List.of();
    }
  }

  private void sendSignal(String name) {
    long pid = fixture.cluster().findProcess(pausedId).orElseThrow().pid();
    try {
      Process process = new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start();
      assertThat(process.onExit().join().exitValue()).isZero();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
