package dev.keymine.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.RequestRouter;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class WorkerClientTest {
  private record Forward() implements Request<Acknowledgement> {}

  private final InMemoryTransport transport = new InMemoryTransport();
  private final WorkerRegistry workers = WorkerRegistry.ofIds(List.of("sender", "reducer"));
  private final WorkerClient client = new WorkerClient(transport, workers, 4);

  @Test
  void keepsWorkerThatReportsAnUnreachablePeer() {
    addSender(_ -> {
      throw new KeymineException(ErrorCode.UNAVAILABLE, "no route").attributeToPeer("reducer");
    });

    assertThatThrownBy(() -> client.call("sender", new Forward())).hasMessage("no route");

    assertThat(workers.listReachableIds()).containsExactly("sender", "reducer");
  }

  @Test
  void marksWorkerThatDoesNotAnswer() {
    addSender(_ -> Acknowledgement.INSTANCE);

    assertThat(client.queryAllWorkers(new Forward())).containsOnlyKeys("sender");

    assertThat(workers.listReachableIds()).containsExactly("sender");
    assertThat(client.listContactedIds()).containsExactlyInAnyOrder("sender", "reducer");
  }

  private void addSender(Function<Forward, Acknowledgement> handler) {
    RequestRouter router = new RequestRouter();
    router.register(Forward.class, handler);
    transport.addNode("sender", router);
  }
}
