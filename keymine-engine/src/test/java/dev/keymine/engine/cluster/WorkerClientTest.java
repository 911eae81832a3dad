package dev.keymine.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.Relay;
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
  void excludesPeerButNotItsReporter() {
    addSender(_ -> new Relay(transport).forwardAll(List.of("reducer"), List.of(new Forward())));

    assertThatThrownBy(() -> client.callForwardingWorker("sender", new Forward()))
        .hasMessageContaining("reducer");

    assertThat(workers.listReachableIds()).containsExactly("sender", "reducer");
    assertThat(workers.listReducerIds()).containsExactly("sender");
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
