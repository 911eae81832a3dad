package dev.keymine.testing;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.keymine.common.KeymineException;
import dev.keymine.engine.WorkerEngine;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.snapshot.ListFiles;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.security.CertificateAuthority;
import dev.keymine.rpc.security.CredentialFiles;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.rpc.security.NodeIdentity;
import dev.keymine.rpc.socket.SocketTransport;
import dev.keymine.rpc.socket.TransportConfig;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which certificates a worker accepts for requests on its data root, over TLS on loopback. */
@Timeout(120)
class NodeTrustTest {
  private static final NodeIdentity HOLDER = new NodeIdentity("worker-0", false);
  private static final NodeIdentity PEER = new NodeIdentity("worker-1", false);
  private static final NodeIdentity COORDINATOR = new NodeIdentity("coordinator-0", true);
  private static final ListFiles REQUEST = new ListFiles(List.of("*.csv"));

  @TempDir Path directory;
  private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private CertificateAuthority authority;

  @BeforeEach
  void createAuthority() {
    authority = CertificateAuthority.create(directory.resolve("credentials"));
  }

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  @Test
  @ExpectedFailure(bug = "K33", message = "the refusal of a worker that drives no job")
  void refusesAWorkerThatDrivesNoJob() throws IOException {
    startHolder();
    assertAccepted(issueCredentials(COORDINATOR));

    assertRefused(issueCredentials(PEER), "the refusal of a worker that drives no job");
  }

  @Test
  void refusesEveryEarlierCertificateOfARevokedNode() throws IOException {
    NodeCredentials replaced = issueCredentials(PEER);
    NodeCredentials current = issueCredentials(PEER);
    authority.revokeCredentials(PEER.id());
    startHolder();
    assertAccepted(issueCredentials(PEER));

    assertRefused(replaced, "the refusal of a replaced certificate");
    assertRefused(current, "the refusal of a revoked certificate");
  }

  @Test
  void closesTheConnectionsOfANodeThatIsRevokedWhileItRuns() throws IOException {
    startHolder();
    SocketTransport peer = startTransport(issueCredentials(PEER), new RequestRouter());
    assertThat(peer.call(HOLDER.id(), REQUEST).paths()).isNotEmpty();

    authority.revokeCredentials(PEER.id());

    // The calls keep their connection from closing as idle.
    waitUntil(() -> catchThrowable(() -> peer.call(HOLDER.id(), REQUEST)) != null);
    assertAccepted(issueCredentials(COORDINATOR));
  }

  @Test
  void sendsNothingToARevokedNode() throws IOException {
    startHolder();
    authority.revokeCredentials(HOLDER.id());
    SocketTransport coordinator =
        startTransport(issueCredentials(COORDINATOR), new RequestRouter());

    assertThatThrownBy(() -> coordinator.call(HOLDER.id(), REQUEST))
        .hasMessageContaining("worker-0 is revoked");
  }

  @Test
  void startsNoNodeWithADamagedListOfRevocations() throws IOException {
    Path nodeDirectory = authority.issueCredentials(PEER, List.of());
    Files.writeString(nodeDirectory.resolve(CredentialFiles.REVOCATIONS), "worker-7 2027-01");

    assertThatThrownBy(() -> NodeCredentials.load(nodeDirectory, PEER))
        .hasMessageContaining("invalid line");
  }

  @Test
  void refusesAnEarlierCertificateAfterTheAuthorityIsReplaced() throws IOException {
    NodeCredentials earlier = issueCredentials(COORDINATOR);
    authority = CertificateAuthority.create(directory.resolve("new-credentials"));
    startHolder();
    assertAccepted(issueCredentials(COORDINATOR));

    assertRefused(earlier, "the refusal of an earlier authority's certificate");
  }

  private void assertAccepted(NodeCredentials sender) {
    assertThat(startTransport(sender, new RequestRouter()).call(HOLDER.id(), REQUEST).paths())
        .containsExactly("table.csv");
  }

  private void assertRefused(NodeCredentials sender, String description) {
    SocketTransport transport = startTransport(sender, new RequestRouter());
    assertThat(catchThrowable(() -> transport.call(HOLDER.id(), REQUEST)))
        .as(description)
        .isInstanceOf(KeymineException.class);
  }

  private NodeCredentials issueCredentials(NodeIdentity node) {
    return NodeCredentials.load(authority.issueCredentials(node, List.of()), node);
  }

  private void startHolder() throws IOException {
    Path dataRoot = Files.createDirectory(directory.resolve("data"));
    Files.writeString(dataRoot.resolve("table.csv"), "id\n1\n");
    RequestRouter router = new RequestRouter();
    SocketTransport transport = startTransport(issueCredentials(HOLDER), router);
    EngineConfig config =
        new EngineConfig(
            HOLDER.id(), 1, 64 << 20, directory.resolve("cache"), Long.MAX_VALUE, true, Long.SIZE);
    WorkerEngine engine =
        new WorkerEngine(config, transport, DirectoryDataRoot.createConfined(dataRoot));
    resources.push(engine);
    engine.registerHandlers(router);
    addresses.put(HOLDER.id(), transport.getLocalAddress());
  }

  private SocketTransport startTransport(NodeCredentials credentials, RequestRouter router) {
    TransportConfig config =
        new TransportConfig(
            credentials.getIdentity().id(),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    SocketTransport transport = SocketTransport.start(config, credentials, router, addresses::get);
    resources.push(transport);
    return transport;
  }
}
