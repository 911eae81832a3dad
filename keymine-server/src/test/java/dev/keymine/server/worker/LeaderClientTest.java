package dev.keymine.server.worker;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.runtime.ProbeLink;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.server.protocol.ConfirmLeader;
import dev.keymine.server.protocol.FindDeletedSnapshots;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Coordinator "a" leads term 2, and its connection works while its handler is blocked. */
class LeaderClientTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Set<String> COORDINATOR_IDS = Set.of("a", "b", "c");

  private final InMemoryTransport transport = new InMemoryTransport();
  private final LeaderClient client = new LeaderClient(transport, COORDINATOR_IDS);
  private final Map<String, Long> termsByLeaderId = new ConcurrentHashMap<>(Map.of("a", 2L));
  private final AtomicInteger probeCount = new AtomicInteger();
  private final AtomicInteger blockedHandlerCount = new AtomicInteger();
  private final CompletableFuture<Boolean> resumption = new CompletableFuture<>();

  @BeforeEach
  void addCoordinators() {
    for (String id : COORDINATOR_IDS) {
      RequestRouter router = new RequestRouter();
      router.register(ConfirmLeader.class, _ -> confirmLeader(id));
      router.register(FindDeletedSnapshots.class, _ -> handleRequest(id));
      transport.addNode(id, router);
    }
  }

  @AfterEach
  void resumeHandlers() {
    resumption.complete(true);
  }

  @Test
  void movesPendingRequestsToTheLeaderOfALaterTerm() {
    List<CompletableFuture<String>> replies = List.of(startRequest(), startRequest());
    waitUntil(() -> blockedHandlerCount.get() == 2);
    waitForProbes(4);

    termsByLeaderId.put("b", 3L);

    replies.forEach(reply -> assertThat(reply).succeedsWithin(TIMEOUT).isEqualTo("b"));
    assertThat(startRequest()).succeedsWithin(TIMEOUT).isEqualTo("b");
    waitUntil("the requests are cancelled", () -> blockedHandlerCount.get() == 0);
  }

  @Test
  void waitsForASlowLeaderDespiteTheLeaderOfAnEarlierTerm() {
    CompletableFuture<String> reply = startRequest();
    waitUntil(() -> blockedHandlerCount.get() == 1);

    termsByLeaderId.put("b", 1L);
    waitForProbes(4);
    resumeHandlers();

    assertThat(reply).succeedsWithin(TIMEOUT).isEqualTo("a");
  }

  @Test
  void givesUpIfOnlySmallRequestsReachTheLeader() {
    RequestRouter router = new RequestRouter();
    router.register(ConfirmLeader.class, _ -> confirmLeader("a"));
    router.register(FindDeletedSnapshots.class, LeaderClientTest::failWithSilence);
    router.register(ProbeLink.Echo.class, LeaderClientTest::failWithSilence);
    transport.addNode("a", router);

    assertThat(startRequest())
        .failsWithin(TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("drops full packets");
  }

  private static <R> R failWithSilence(Request<R> request) {
    throw new KeymineException(ErrorCode.UNAVAILABLE, "No reply to " + request.getClass());
  }

  /** Returns the id of the coordinator that answers. */
  private CompletableFuture<String> startRequest() {
    FindDeletedSnapshots request = new FindDeletedSnapshots("worker-0", null, List.of(), List.of());
    return CompletableFuture.supplyAsync(
        () -> client.callUntilAnswered(request).deletedIds().getFirst(),
        Thread::startVirtualThread);
  }

  private void waitForProbes(int count) {
    int expectedCount = probeCount.get() + count;
    waitUntil("other coordinators are probed", () -> probeCount.get() >= expectedCount);
  }

  private ConfirmLeader.Reply confirmLeader(String id) {
    Long term = termsByLeaderId.get(id);
    probeCount.incrementAndGet();
    if (term == null) {
      throw new KeymineException(ErrorCode.UNAVAILABLE, "id=" + id + " is not the leader");
    }
    return new ConfirmLeader.Reply(term);
  }

  private FindDeletedSnapshots.Reply handleRequest(String id) {
    if (id.equals("a")) {
      blockedHandlerCount.incrementAndGet();
      try {
        Futures.await(resumption.copy());
      } finally {
        blockedHandlerCount.decrementAndGet();
      }
    }
    return new FindDeletedSnapshots.Reply(List.of(id));
  }
}
