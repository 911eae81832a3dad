package dev.keymine.raft;

import static dev.keymine.testsupport.Conditions.pollCondition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Futures;
import dev.keymine.raft.peer.ElectionTimeout;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class ElectionTimeoutTest {
  private static final Duration STALL = Duration.ofMillis(4500);

  private long nowNanos;
  private final ElectionTimeout timeout = new ElectionTimeout(() -> nowNanos);

  @Test
  void doublesOnceForEachStallAndHalvesWithoutStalls() {
    List<Long> timeoutSeconds = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      long startNanos = nowNanos;
      nowNanos += (i == 0 ? Duration.ofMillis(400) : STALL).toNanos();
      timeout.recordDelay(startNanos);
      timeout.recordDelay(startNanos);
      nowNanos += Duration.ofSeconds(10).toNanos();
      timeoutSeconds.add(getTimeoutSeconds());
    }
    for (int i = 0; i < 4; i++) {
      nowNanos += ElectionTimeout.DECAY_INTERVAL.toNanos();
      timeoutSeconds.add(getTimeoutSeconds());
    }
    assertThat(timeoutSeconds).containsExactly(1L, 2L, 4L, 8L, 8L, 8L, 4L, 2L, 1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsALastingLeaderWhileEveryCallStalls(boolean hadLeader, @TempDir Path root) {
    try (TestCluster cluster = new TestCluster(root, 3)) {
      List<String> ids = new ArrayList<>(cluster.getMemberIds());
      if (hadLeader) {
        String oldLeaderId = cluster.startAll();
        delayCalls(cluster);
        cluster.stop(oldLeaderId);
        ids.remove(oldLeaderId);
      } else {
        delayCalls(cluster);
        ids.forEach(cluster::start);
      }
      assertThat(pollCondition(() -> cluster.findLeader(ids).isPresent(), Duration.ofMinutes(3)))
          .as("a leader is elected")
          .isTrue();

      String leaderId = cluster.waitForLeader(ids);
      long term = cluster.getStore(leaderId).getLeadership().term();
      assertThat(cluster.submit(leaderId, "a")).isEqualTo("1");
      assertThat(cluster.submit(leaderId, "b")).isEqualTo("2");
      assertThat(cluster.getStore(leaderId).awaitReadBarrier()).isEqualTo(term);
      cluster.deliverAllCalls();
    }
  }

  private static void delayCalls(TestCluster cluster) {
    cluster.dropCalls(_ -> {
      Futures.sleep(STALL);
      return false;
    });
  }

  private long getTimeoutSeconds() {
    return timeout.scaleTimeout(ElectionTimeout.BASE_TIMEOUT).toSeconds();
  }
}
