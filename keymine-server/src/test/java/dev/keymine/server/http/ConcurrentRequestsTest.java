package dev.keymine.server.http;

import static dev.keymine.testsupport.Conditions.TIMEOUT;
import static dev.keymine.testsupport.Conditions.pollCondition;
import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.cluster.User;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.service.ClusterService;
import dev.keymine.server.service.NodeStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Users within their limit of waiting requests do not keep the server from answering others. */
class ConcurrentRequestsTest {
  private static final int REQUEST_COUNT = 4 * 550;

  private final CountDownLatch release = new CountDownLatch(1);
  private final AtomicInteger authenticatedCount = new AtomicInteger();
  private final AtomicInteger waitingCount = new AtomicInteger();
  private final List<Socket> sockets = new ArrayList<>();
  private ApiServer server;

  @BeforeEach
  void startServer() {
    ClusterService service =
        (ClusterService)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClusterService.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "authenticate" -> {
                        authenticatedCount.incrementAndGet();
                        yield new User((String) arguments[0], false, false, List.of(), false);
                      }
                      case "getNodeStatus" ->
                          new NodeStatus("coordinator-0", true, true, null, List.of(), null);
                      default -> {
                        waitingCount.incrementAndGet();
                        release.await();
                        throw new KeymineException(ErrorCode.NOT_FOUND, "No such object");
                      }
                    });
    server =
        ApiServer.start(service, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
  }

  @AfterEach
  void stopServer() throws IOException {
    release.countDown();
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @Test
  void answersDuringMoreLongPollsThanThreads() throws IOException {
    sendWaitingRequests("/api/v1/jobs/1?wait_millis=60000");
    assertAnswersOthers();
    waitUntil("no long poll is refused", () -> waitingCount.get() == REQUEST_COUNT);
  }

  @Test
  void answersDuringMoreSlowRequestsThanThreads() throws IOException {
    sendWaitingRequests("/api/v1/snapshots/orders");
    assertAnswersOthers();
  }

  @Test
  void tellsWhetherAnAttemptIsInProgress() throws IOException {
    var _ = sendRequest("DELETE /api/v1/snapshots/orders", "user", "Keymine-Attempt-Id: first\r\n");
    waitUntil("the request waits", () -> waitingCount.get() == 1);
    assertThat(readAttemptState("first")).isEqualTo("true");
    assertThat(readAttemptState("second")).isEqualTo("false");

    release.countDown();

    waitUntil("the attempt has ended", () -> readAttemptState("first").equals("false"));
  }

  private String readAttemptState(String attemptId) {
    try {
      URLConnection probe =
          URI.create("http://127.0.0.1:" + server.getPort() + "/health").toURL().openConnection();
      probe.setRequestProperty("Keymine-Attempt-Id", attemptId);
      probe.getInputStream().close();
      return probe.getHeaderField("Keymine-Attempt-Active");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void sendWaitingRequests(String target) throws IOException {
    for (int i = 0; i < REQUEST_COUNT; i++) {
      var _ = sendRequest("GET " + target, "user-" + i % 4, "");
    }
    var _ = pollCondition(() -> authenticatedCount.get() == REQUEST_COUNT, TIMEOUT);
  }

  private void assertAnswersOthers() throws IOException {
    for (String target : List.of("/health", "/api/v1/user")) {
      BufferedReader response =
          new BufferedReader(
              new InputStreamReader(
                  sendRequest("GET " + target, "other", "").getInputStream(),
                  StandardCharsets.UTF_8));
      assertThat(response.readLine()).as(target).startsWith("HTTP/1.1 200");
    }
  }

  private Socket sendRequest(String methodAndTarget, String token, String headers)
      throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    sockets.add(socket);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket
        .getOutputStream()
        .write(
            (methodAndTarget
                    + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                    + token
                    + "\r\n"
                    + headers
                    + "\r\n")
                .getBytes(StandardCharsets.UTF_8));
    return socket;
  }
}
