package dev.keymine.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.encoding.protocol.DropSnapshot;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.server.protocol.WorkerRegistration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class HostLimitedTransportTest {
  private static final DropSnapshot REQUEST = new DropSnapshot("snapshot");

  private static final class SilentTransport implements Transport {
    @Override
    public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
      return new CompletableFuture<>();
    }
  }

  @Test
  void blocksOnlyTheWorkersOfAHostAtItsLimitUntilARequestEnds() throws InterruptedException {
    Transport transport =
        new HostLimitedTransport(
            new SilentTransport(),
            List.of(createWorker("a1", "a"), createWorker("a2", "a"), createWorker("b1", "b")));
    List<? extends CompletableFuture<?>> replies =
        Stream.generate(() -> transport.send("a1", REQUEST))
            .limit(HostLimitedTransport.MAX_REQUESTS_PER_HOST)
            .toList();
    Thread sender =
        Thread.startVirtualThread(() -> {
          var _ = transport.send("a2", REQUEST);
        });

    assertThat(transport.send("b1", REQUEST)).isNotDone();
    sender.join(100);
    assertThat(sender.isAlive()).isTrue();
    replies.getFirst().cancel(true);
    sender.join();
  }

  private static WorkerRegistration createWorker(String workerId, String host) {
    return new WorkerRegistration(new WorkerCapacity(workerId, 1, 1), "incarnation", host, 1, 1);
  }
}
