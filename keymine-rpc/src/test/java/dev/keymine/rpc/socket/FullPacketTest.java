package dev.keymine.rpc.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.rpc.Request;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.security.CredentialFiles;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.rpc.security.NodeIdentity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A link that drops only full packets, as one with a wrong MTU does. */
@Timeout(60)
final class FullPacketTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @TempDir Path credentials;

  record Echo(long[] values) implements Request<long[]> {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsARequestBecauseTheProbesFailToo(boolean dropsReplies) throws IOException {
    CredentialFiles.createSecretIfMissing(credentials, CredentialFiles.LOOPBACK_KEY);
    try (SocketTransport server = startNode("server", ANY_PORT);
        TcpProxy proxy = new TcpProxy(server.getLocalAddress());
        SocketTransport client = startNode("client", proxy.getAddress())) {
      (dropsReplies ? proxy.downstream : proxy.upstream).maxChunkBytes = 1400;
      assertThat(client.call("server", new Echo(new long[] {1}))).containsExactly(1);

      assertThatThrownBy(() -> client.call("server", new Echo(new long[1000])))
          .hasMessageContaining("and the probes failed or timed out");
    }
  }

  private SocketTransport startNode(String nodeId, InetSocketAddress peerAddress) {
    RequestRouter router = new RequestRouter();
    router.register(Echo.class, Echo::values);
    return SocketTransport.start(
        new TransportConfig(nodeId, ANY_PORT, Duration.ofSeconds(1), Duration.ofSeconds(60)),
        NodeCredentials.load(credentials, new NodeIdentity(nodeId, false)),
        router,
        _ -> peerAddress);
  }
}
