package dev.keymine.rpc.socket;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.BulkRequest;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.codec.RequestCodec;
import dev.keymine.rpc.security.CertificateAuthority;
import dev.keymine.rpc.security.CoordinatorOnly;
import dev.keymine.rpc.security.CredentialFiles;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.rpc.security.NodeIdentity;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class SocketTransportTest {
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(1);
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final TestTag LARGE_JOB = new TestTag("large", true);
  private static final TestTag SMALL_JOB = new TestTag("small", false);

  /** Each has a CA and a loopback key. */
  private static Path credentials;

  private static Path foreignCredentials;

  private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final RequestRouter router = new RequestRouter();
  private final AtomicInteger handledCount = new AtomicInteger();
  private final AtomicInteger interruptedCount = new AtomicInteger();
  private final CompletableFuture<Acknowledgement> release = new CompletableFuture<>();

  private volatile boolean reportsAlive;
  private Duration idleTimeout = Duration.ofSeconds(2);

  record Echo(TestTag tag, long[] values) implements Request<long[]> {}

  record Block(TestTag tag, ByteSlice data) implements Request<Acknowledgement> {}

  record BulkEcho(TestTag tag, long[] values) implements Request<long[]>, BulkRequest {}

  record Fail(ErrorCode code) implements Request<Acknowledgement> {}

  record Greet(String name) implements Request<String> {}

  record Spin() implements Request<Acknowledgement> {}

  record Vote() implements Request<Acknowledgement>, CoordinatorOnly {}

  record Unregistered() implements Request<Acknowledgement> {}

  @BeforeAll
  static void createCredentials(@TempDir Path directory) throws IOException {
    credentials = directory.resolve("own");
    foreignCredentials = directory.resolve("foreign");
    for (Path cluster : List.of(credentials, foreignCredentials)) {
      CertificateAuthority.create(cluster);
      CredentialFiles.createSecretIfMissing(cluster, CredentialFiles.LOOPBACK_KEY);
    }
  }

  @BeforeEach
  void registerHandlers() {
    router.register(Echo.class, Echo::values);
    router.register(Greet.class, request -> request.name() + handledCount.incrementAndGet());
    router.register(
        Fail.class,
        request -> {
          throw new KeymineException(request.code(), "expected failure");
        });
    router.register(
        Block.class,
        _ -> {
          handledCount.incrementAndGet();
          try {
            return Futures.await(release.copy());
          } finally {
            interruptedCount.addAndGet(Thread.interrupted() ? 1 : 0);
          }
        });
    router.register(
        Spin.class,
        _ -> {
          while (!release.isDone()) {
            Thread.onSpinWait();
          }
          return Acknowledgement.INSTANCE;
        });
  }

  @AfterEach
  void closeResources() throws Exception {
    release.complete(Acknowledgement.INSTANCE);
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesRepliesToConcurrentRequestsOfAnySize(boolean tls) {
    startNode("server", credentials, tls);
    SocketTransport client = startNode("client", credentials, tls);
    List<Boolean> matches =
        Futures.mapConcurrently(
            IntStream.range(0, 400).boxed().toList(),
            32,
            seed -> {
              SplittableRandom random = new SplittableRandom(seed);
              int length = seed == 7 ? 12_500_000 : random.nextInt(1 << random.nextInt(18));
              long[] values = random.longs(length).toArray();
              TestTag tag = new TestTag("job" + seed % 7, false);
              return Arrays.equals(client.call("server", new Echo(tag, values)), values);
            });
    assertThat(matches).hasSize(400).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exposesPlaintextOnlyWithoutTls(boolean tls) throws IOException {
    TcpProxy proxy = startProxiedServer(tls);
    StringBuffer traffic = new StringBuffer();
    proxy.upstream.observer = traffic::append;
    assertThat(startNode("client", credentials, tls).call("server", new Greet("confidential")))
        .isEqualTo("confidential1");
    assertThat(traffic.toString().contains("confidential")).isEqualTo(!tls);
  }

  @Test
  void failsBlockedAndNewRequestsWhileSuspended() {
    SocketTransport server = startNode("server");
    SocketTransport client = startNode("client");
    CompletableFuture<Acknowledgement> blocked = client.send("server", createBlock(SMALL_JOB, 1));
    waitUntil(() -> handledCount.get() == 1);

    server.setSuspended(true);
    assertFailure(blocked, ErrorCode.UNAVAILABLE, "server");
    assertFailure(client.send("server", new Greet("")), ErrorCode.UNAVAILABLE, "server");
    assertFailure(server.send("client", new Greet("")), ErrorCode.UNAVAILABLE, "suspended");

    server.setSuspended(false);
    assertThat(client.call("server", new Greet("resumed"))).isEqualTo("resumed2");
  }

  @Test
  void preservesErrorCodes() {
    startNode("server");
    SocketTransport client = startNode("client");
    for (ErrorCode code : ErrorCode.values()) {
      assertFailure(client.send("server", new Fail(code)), code, "expected failure");
    }
    assertFailure(
        client.send("server", new Unregistered()), ErrorCode.INVALID_ARGUMENT, "No handler");
    assertFailure(client.send("unknown", new Greet("")), ErrorCode.UNAVAILABLE, "No address");
  }

  @Test
  void passesRequestsToItselfByReference() {
    long[] values = {1};
    assertThat(startNode("node").call("node", new Echo(SMALL_JOB, values))).isSameAs(values);
  }

  @Test
  void interruptsHandlerOnCancelAndOnDisconnect() {
    startNode("server");
    SocketTransport client = startNode("client");
    CompletableFuture<?> cancelled = client.send("server", createBlock(SMALL_JOB, 1));
    CompletableFuture<?> abandoned = client.send("server", createBlock(SMALL_JOB, 1));
    waitUntil(() -> handledCount.get() == 2);
    cancelled.cancel(true);
    waitUntil(() -> interruptedCount.get() == 1);
    assertThat(abandoned).isNotDone();
    client.close();
    waitUntil(() -> interruptedCount.get() == 2);
    assertFailure(abandoned, ErrorCode.UNAVAILABLE, "closed");
    assertFailure(client.send("server", new Greet("")), ErrorCode.UNAVAILABLE, "closed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsConnectionAfterCancellingPartialMessage(boolean duringReply) throws IOException {
    TcpProxy proxy = startProxiedServer(false);
    TcpProxy.Direction direction = duringReply ? proxy.downstream : proxy.upstream;
    direction.delayPerChunk = Duration.ofMillis(5);
    SocketTransport client = startNode("client");
    CompletableFuture<?> large = client.send("server", new Echo(LARGE_JOB, new long[8 << 20]));
    waitUntil(() -> direction.byteCount.get() > 100_000);
    large.cancel(true);
    assertThat(client.call("server", new Echo(LARGE_JOB, new long[] {4}))).containsExactly(4);
    assertThat(direction.byteCount.get()).isLessThan(32 << 20);
    assertThat(proxy.acceptedCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsAfterOneWayCutAndRecovers(boolean cutsReplies) throws IOException {
    TcpProxy proxy = startProxiedServer(false);
    TcpProxy.Direction direction = cutsReplies ? proxy.downstream : proxy.upstream;
    SocketTransport client = startNode("client");
    CompletableFuture<?> blocked = client.send("server", createBlock(SMALL_JOB, 1));
    waitUntil(() -> handledCount.get() == 1);
    direction.discards = true;
    assertFailure(blocked, ErrorCode.UNAVAILABLE, "No data for 1000 ms");
    direction.discards = false;
    assertThat(client.call("server", new Greet("a"))).isEqualTo("a2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outlastsAStalledConnectionToALivePeer(boolean duringHandshake) throws IOException {
    TcpProxy proxy = startProxiedServer(false);
    SocketTransport client = startNode("client");
    if (!duringHandshake) {
      client.call("server", new Echo(SMALL_JOB, new long[0]));
    }
    proxy.downstream.nextStall.set(SILENCE_TIMEOUT.multipliedBy(2));
    assertThat(client.call("server", new Greet("a"))).isEqualTo("a1");
    assertThat(proxy.downstream.nextStall).hasValue(Duration.ZERO);
  }

  @Test
  void servesAJobsControlRequestWhileItsBulkRequestSaturatesLink() throws IOException {
    router.register(BulkEcho.class, BulkEcho::values);
    TcpProxy proxy = startProxiedServer(false);
    proxy.upstream.delayPerChunk = Duration.ofMillis(20);
    SocketTransport client = startNode("client");
    client.send("server", new BulkEcho(LARGE_JOB, new long[1 << 19]));
    waitUntil(() -> proxy.upstream.byteCount.get() > 10_000);
    assertThat(client.call("server", new Echo(LARGE_JOB, new long[] {1}))).containsExactly(1);
    assertThat(proxy.upstream.byteCount.get()).isLessThan(1 << 19);
  }

  /** The server is gone, and a node of another cluster answers new connections to its address. */
  @Test
  @ExpectedFailure(bug = "K38", message = "the probe is answered")
  void ignoresProbeAnswerOfAnotherCluster() throws IOException {
    InetSocketAddress address = startNode("server", foreignCredentials, true).getLocalAddress();
    assertThat(Futures.await(probeNode(address))).as("the probe is answered").isFalse();
  }

  @Test
  void keepsAConnectionThatStallsWhileAllCarriersAreBusy() throws Exception {
    TcpProxy proxy = startProxiedServer(false);
    SocketTransport client = startNode("client");
    client.call("server", new Echo(SMALL_JOB, new long[0]));
    proxy.downstream.nextStall.set(SILENCE_TIMEOUT.multipliedBy(2));
    CompletableFuture<?> blocked = client.send("server", createBlock(SMALL_JOB, 1));
    for (int i = 0; i < 2 * Runtime.getRuntime().availableProcessors(); i++) {
      Thread.startVirtualThread(() -> router.handle(new Spin()));
    }
    Thread.sleep(SILENCE_TIMEOUT.multipliedBy(2));
    release.complete(Acknowledgement.INSTANCE);
    assertThat(Futures.await(blocked)).isEqualTo(Acknowledgement.INSTANCE);
  }

  /** No byte passes in either direction, so every probe is lost too. */
  @ParameterizedTest
  @CsvSource({"true, true, 4000", "true, false, 1000", "false, true, 1000"})
  void waitsLongerOnlyUnderLoadForAPeerThatTheLeaderHears(
      boolean isLoaded, boolean isReportedAlive, int expectedMillis) throws IOException {
    // The server would otherwise close its silent connection after 4000 ms too.
    idleTimeout = Duration.ofSeconds(60);
    TcpProxy proxy = startProxiedServer(false);
    reportsAlive = isReportedAlive;
    SocketTransport client = startNode("client");
    client.call("server", new Echo(SMALL_JOB, new long[isLoaded ? 4 << 20 : 0]));
    proxy.upstream.discards = true;
    assertFailure(
        client.send("server", new Echo(SMALL_JOB, new long[0])),
        ErrorCode.UNAVAILABLE,
        "No data for " + expectedMillis + " ms");
  }

  private CompletableFuture<Boolean> probeNode(InetSocketAddress address) throws IOException {
    EventLoop loop = new EventLoop("probe", SILENCE_TIMEOUT);
    resources.push(loop);
    return CompletableFuture.supplyAsync(() -> Probe.startProbe(loop, address), loop::submitTask)
        .thenCompose(answered -> answered);
  }

  @Test
  void failsWhenPausedPeerAcceptsButSendsNoGreeting() throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      addresses.put("server", (InetSocketAddress) paused.getLocalSocketAddress());
      assertFailure(
          startNode("client").send("server", new Greet("")), ErrorCode.UNAVAILABLE, "timed out");
    }
  }

  @Test
  void staysConnectedWhileHandlersOccupyEveryCarrier() throws InterruptedException {
    startNode("server");
    SocketTransport client = startNode("client");
    client.call("server", new Greet(""));
    List<CompletableFuture<Acknowledgement>> replies =
        IntStream.rangeClosed(0, Runtime.getRuntime().availableProcessors())
            .mapToObj(_ -> client.send("server", new Spin()))
            .toList();
    Thread.sleep(SILENCE_TIMEOUT.multipliedBy(2));
    release.complete(Acknowledgement.INSTANCE);
    assertThat(replies).map(Futures::await).containsOnly(Acknowledgement.INSTANCE);
  }

  @Test
  void servesSmallJobWhileLargeJobSaturatesLink() throws IOException {
    TcpProxy proxy = startProxiedServer(false);
    proxy.upstream.delayPerChunk = Duration.ofMillis(20);
    SocketTransport client = startNode("client");
    CompletableFuture<long[]> large = client.send("server", new Echo(LARGE_JOB, new long[1 << 17]));
    waitUntil(() -> proxy.upstream.byteCount.get() > 10_000);
    assertThat(client.call("server", new Echo(SMALL_JOB, new long[] {1}))).containsExactly(1);
    assertThat(proxy.upstream.byteCount.get()).isLessThan(1 << 19);
    // The transfer takes over twice the silence timeout, with every heartbeat queued behind it.
    assertThat(Futures.await(large)).hasSize(1 << 17);
  }

  @Test
  void blocksOnlyTheFlowWhoseWindowIsFull() throws InterruptedException {
    startNode("server");
    SocketTransport client = startNode("client");
    int windowCount = SendWindows.WINDOW_BYTES / SendWindows.MAX_CHARGE_BYTES;
    Block block = createBlock(LARGE_JOB, SendWindows.MAX_CHARGE_BYTES);
    Thread sender =
        Thread.startVirtualThread(
            () -> IntStream.rangeClosed(0, windowCount).forEach(_ -> client.send("server", block)));
    waitUntil(() -> handledCount.get() == windowCount && sender.getState() == Thread.State.WAITING);
    assertThat(client.call("server", new Echo(SMALL_JOB, new long[] {1}))).containsExactly(1);
    release.complete(Acknowledgement.INSTANCE);
    sender.join();
    waitUntil(() -> handledCount.get() == windowCount + 1);
  }

  @Test
  void limitsConnectionsAndClosesIdleOnes() throws IOException {
    TcpProxy proxy = startProxiedServer(false);
    SocketTransport client = startNode("client");
    for (int i = 0; i < 20; i++) {
      TestTag tag = new TestTag("job" + i, false);
      client.send("server", createBlock(tag, ClientConnection.MAX_SHARED_BYTES));
    }
    waitUntil(() -> handledCount.get() == 20);
    assertThat(proxy.openCount).hasValue(ConnectionPool.MAX_CONNECTIONS_PER_PEER);
    release.complete(Acknowledgement.INSTANCE);
    waitUntil(() -> proxy.openCount.get() == 0);
    assertThat(client.call("server", new Greet("a"))).isEqualTo("a21");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverDeliversCorruptRequest(boolean tls) throws IOException {
    TcpProxy proxy = startProxiedServer(tls);
    SocketTransport client = startNode("client", credentials, tls);
    client.call("server", new Greet("a"));
    proxy.upstream.corruptsNextChunk.set(true);
    assertFailure(client.send("server", new Greet("b")), ErrorCode.UNAVAILABLE, "server");
    assertThat(proxy.upstream.corruptsNextChunk).isFalse();
    assertThat(client.call("server", new Greet("c"))).isEqualTo("c2");
  }

  @Test
  void smallJobsShareOneConnectionButNotThatOfAHighPriorityJob() throws IOException {
    TcpProxy proxy = startProxiedServer(false);
    SocketTransport client = startNode("client");
    client.send("server", createBlock(LARGE_JOB, 1));
    for (int i = 0; i < 20; i++) {
      client.send("server", createBlock(new TestTag("job" + i, false), 1));
    }
    waitUntil(() -> handledCount.get() == 21);
    assertThat(proxy.acceptedCount).hasValue(2);
  }

  @Test
  void closesIdleConnectionsToAPeerWhenAnotherOneFails() throws IOException {
    TcpProxy proxy = startProxiedServer(false);
    SocketTransport client =
        SocketTransport.start(
            new TransportConfig("client", ANY_PORT),
            loadCredentials(new NodeIdentity("client", false), credentials, false),
            router,
            addresses::get);
    resources.push(client);
    CompletableFuture<?> blocked = client.send("server", createBlock(LARGE_JOB, 1));
    client.call("server", new Greet(""));
    release.complete(Acknowledgement.INSTANCE);
    Futures.await(blocked);
    assertThat(proxy.acceptedCount).hasValue(2);

    proxy.upstream.corruptsNextChunk.set(true);
    assertFailure(client.send("server", new Greet("")), ErrorCode.UNAVAILABLE, "server");
    client.call("server", new Greet(""));
    assertThat(proxy.acceptedCount).hasValue(3);
  }

  @Test
  void followsAddressChangeAndChecksNodeId() {
    SocketTransport server = startNode("server");
    SocketTransport client = startNode("client");
    client.call("server", new Greet(""));
    server.close();
    assertFailure(client.send("server", new Greet("")), ErrorCode.UNAVAILABLE, "server");
    addresses.put("server", startNode("other").getLocalAddress());
    assertFailure(client.send("server", new Greet("")), ErrorCode.UNAVAILABLE, "another node");
    startNode("server");
    assertThat(client.call("server", new Greet("a"))).isEqualTo("a2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesForeignCredentialsInBothDirections(boolean tls) {
    SocketTransport own = startNode("own", credentials, tls);
    SocketTransport foreign = startNode("foreign", foreignCredentials, tls);
    assertFailure(foreign.send("own", new Greet("")), ErrorCode.UNAUTHENTICATED, "another cluster");
    assertFailure(own.send("foreign", new Greet("")), ErrorCode.UNAUTHENTICATED, "another cluster");
    assertThat(handledCount).hasValue(0);
  }

  @Test
  void refusesPlaintextWhereTlsIsRequired() {
    startNode("server", credentials, true);
    assertFailure(
        startNode("client").send("server", new Greet("")), ErrorCode.UNAVAILABLE, "requires TLS");
  }

  @Test
  void refusesClientWithoutCredentials() throws IOException {
    InetSocketAddress address = startNode("server").getLocalAddress();
    FrameEncoder encoder = new FrameEncoder();
    encoder.addMessage(1, RequestCodec.forType(Greet.class).encodeRequest(new Greet("a")));
    ByteBuffer frames = ByteBuffer.allocate(1000);
    encoder.writeFrames(frames);
    try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
      socket.getOutputStream().write(frames.array());
      assertThatThrownBy(
              () -> new DataInputStream(socket.getInputStream()).readFully(new byte[100]))
          .isInstanceOf(IOException.class);
    }
    assertThat(handledCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAWorkerAtTheAddressOfACoordinator(boolean tls) {
    addresses.put("coordinator", startNode("worker", credentials, tls).getLocalAddress());
    assertFailure(
        startNode("client", credentials, tls).send("coordinator", new Greet("")),
        ErrorCode.UNAVAILABLE,
        "another node");
    assertThat(handledCount).hasValue(0);
  }

  @Test
  void refusesTlsPeerWithOtherCertificate() throws IOException {
    NodeIdentity node = new NodeIdentity("node", false);
    try (ServerSocket listener = new ServerSocket(0, 5, InetAddress.getLoopbackAddress());
        Socket client = new Socket(listener.getInetAddress(), listener.getLocalPort());
        Socket server = listener.accept()) {
      List<Callable<Object>> ends =
          List.of(
              () -> runTlsHandshake(client, loadCredentials(node, foreignCredentials, true), true),
              () -> runTlsHandshake(server, loadCredentials(node, credentials, true), false));
      List<Object> outcomes = Futures.mapConcurrently(ends, 2, SocketTransportTest::captureOutcome);
      assertThat(outcomes)
          .allMatch(IOException.class::isInstance)
          .anyMatch(SSLException.class::isInstance);
    }
  }

  private static Object captureOutcome(Callable<Object> action) {
    try {
      return action.call();
    } catch (Exception e) {
      return e;
    }
  }

  private static TlsSession runTlsHandshake(Socket socket, NodeCredentials owner, boolean isClient)
      throws IOException {
    try (socket) {
      TlsSession session = new TlsSession(owner, isClient);
      session.runHandshake(
          new DataInputStream(socket.getInputStream()), socket.getOutputStream(), new Semaphore(1));
      return session;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsCoordinatorOnlyRequestsFromCoordinatorsAlone(boolean tls) {
    router.register(Vote.class, _ -> Acknowledgement.INSTANCE);
    startNode("server", credentials, tls);
    SocketTransport coordinator =
        startNode(new NodeIdentity("coordinator", true), credentials, tls);
    SocketTransport worker = startNode("worker", credentials, tls);

    assertThat(coordinator.call("server", new Vote())).isEqualTo(Acknowledgement.INSTANCE);
    assertThat(worker.call("server", new Greet("a"))).isEqualTo("a1");
    assertFailure(
        worker.send("server", new Vote()), ErrorCode.PERMISSION_DENIED, "only from a coordinator");
  }

  private SocketTransport startNode(String nodeId) {
    return startNode(nodeId, credentials, false);
  }

  private SocketTransport startNode(String nodeId, Path cluster, boolean tls) {
    return startNode(new NodeIdentity(nodeId, false), cluster, tls);
  }

  private static synchronized NodeCredentials loadCredentials(
      NodeIdentity node, Path cluster, boolean tls) {
    return NodeCredentials.load(
        tls ? CertificateAuthority.open(cluster).issueCredentials(node, List.of()) : cluster, node);
  }

  private SocketTransport startNode(NodeIdentity node, Path cluster, boolean tls) {
    String nodeId = node.id();
    TransportConfig config = new TransportConfig(nodeId, ANY_PORT, SILENCE_TIMEOUT, idleTimeout);
    SocketTransport transport =
        SocketTransport.start(
            config,
            loadCredentials(node, cluster, tls),
            router,
            new AddressResolver() {
              @Override
              public InetSocketAddress resolveAddress(String peerId) {
                return addresses.get(peerId);
              }

              @Override
              public boolean isReportedAlive(String peerId) {
                return reportsAlive;
              }
            });
    resources.push(transport);
    addresses.put(nodeId, transport.getLocalAddress());
    return transport;
  }

  private TcpProxy startProxiedServer(boolean tls) throws IOException {
    TcpProxy proxy = new TcpProxy(startNode("server", credentials, tls).getLocalAddress());
    resources.push(proxy);
    addresses.put("server", proxy.getAddress());
    return proxy;
  }

  private static Block createBlock(TestTag tag, int byteCount) {
    return new Block(tag, ByteSlice.allocate(byteCount));
  }

  private static void assertFailure(
      CompletableFuture<?> reply, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(() -> Futures.await(reply))
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            KeymineException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
  }
}
