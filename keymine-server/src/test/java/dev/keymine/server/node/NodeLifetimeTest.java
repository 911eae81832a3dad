package dev.keymine.server.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.Futures;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class NodeLifetimeTest {
  @Test
  @Timeout(30)
  void anErrorThatEndsAThreadEndsTheNode() {
    Thread waiter = Thread.currentThread();
    try (NodeLifetime lifetime = new NodeLifetime()) {
      Thread.startVirtualThread(() -> {
        while (waiter.getState() != Thread.State.WAITING) {
          Futures.sleep(Duration.ofMillis(10));
        }
        throw new NoClassDefFoundError("Injected failure");
      });

      assertThatThrownBy(lifetime::awaitTermination).hasMessageContaining("Injected failure");
    }
  }
}
