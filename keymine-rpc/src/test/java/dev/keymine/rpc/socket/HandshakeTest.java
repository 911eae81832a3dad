package dev.keymine.rpc.socket;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.rpc.security.CredentialsGenerator;
import dev.keymine.rpc.security.NodeCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class HandshakeTest {
  private static final int WORKER_COUNT = 200;
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final TransportConfig CONFIG =
      new TransportConfig("server", ANY_PORT).withTlsOnLoopback(true);

  @TempDir Path directory;

  @Test
  void acceptsACoordinatorWhileWorkersWaitForPermits() throws Exception {
    CredentialsGenerator.createCredentials(directory.resolve("credentials"), List.of());
    NodeCredentials credentials = NodeCredentials.load(directory.resolve("credentials"));
    Semaphore workerPermits = new Semaphore(0, true);
    Handshake server = new Handshake(CONFIG, credentials.toCoordinator(), workerPermits);
    Handshake worker = new Handshake(CONFIG, credentials);
    List<Future<Handshake.Peer>> peers = new ArrayList<>();
    try (ServerSocketChannel listener = ServerSocketChannel.open().bind(ANY_PORT, WORKER_COUNT);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int i = 0; i < WORKER_COUNT; i++) {
          peers.add(startHandshake(worker, server, listener, executor));
        }
        waitUntil(() -> workerPermits.getQueueLength() == WORKER_COUNT);
        Handshake coordinator = new Handshake(CONFIG, credentials.toCoordinator());
        assertThat(startHandshake(coordinator, server, listener, executor).get().isCoordinator())
            .isTrue();
        assertThat(peers).noneMatch(Future::isDone);
      } finally {
        workerPermits.release(2);
      }
    }
    assertThat(peers).map(Future::get).allMatch(peer -> peer.session() != null);
    assertThat(workerPermits.availablePermits()).isEqualTo(2);
  }

  private static Future<Handshake.Peer> startHandshake(
      Handshake client, Handshake server, ServerSocketChannel listener, ExecutorService executor)
      throws IOException {
    InetSocketAddress address = (InetSocketAddress) listener.getLocalAddress();
    var _ =
        executor.submit(() -> {
          try (SocketChannel channel = SocketChannel.open()) {
            var _ = client.connectChannel(channel, "server", address);
            return channel.socket().getInputStream().readAllBytes();
          }
        });
    SocketChannel channel = listener.accept();
    return executor.submit(() -> {
      try (channel) {
        byte[] greeting = server.createGreeting();
        channel.write(ByteBuffer.wrap(greeting));
        return server.acceptChannel(channel, greeting);
      }
    });
  }
}
