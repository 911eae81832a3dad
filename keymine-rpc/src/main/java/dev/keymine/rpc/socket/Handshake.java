package dev.keymine.rpc.socket;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.rpc.security.NodeIdentity;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLHandshakeException;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates both ends of a new connection, with blocking I/O.
 *
 * <ol>
 *   <li>The server sends a greeting: a magic number, the wire version, whether TLS follows, and a
 *       nonce.
 *   <li>The client sends its role, which selects the server's queue.
 *   <li>Mutual TLS follows. The server checks the role in the client's certificate, and the client
 *       the node id in the server's. Nodes with the loopback key exchange HMACs instead.
 * </ol>
 */
final class Handshake {
  private static final int MAGIC = 0x4b4d494e;
  private static final int NONCE_BYTES = 16;
  static final int GREETING_BYTES = Integer.BYTES + 2 + NONCE_BYTES;
  private static final int MAC_BYTES = 32;
  private static final byte[] CLIENT_LABEL = "client".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] SERVER_LABEL = "server".getBytes(StandardCharsets.US_ASCII);

  /** Linux allows at most 127. */
  private static final int KEEPALIVE_COUNT = 120;

  /** In place of a role: the first byte of a probe, which the server sends back whole. */
  static final byte PROBE = 2;

  /** More than a jumbo frame, since some faulty links drop only full packets. */
  static final int PROBE_BYTES = 9 << 10;

  /** All connections of four other coordinators, should they share one address. */
  private static final int MAX_COORDINATOR_HANDSHAKES_PER_ADDRESS =
      4 * ConnectionPool.MAX_CONNECTIONS_PER_PEER;

  private final SecureRandom random = new SecureRandom();
  private final TransportConfig config;
  private final NodeCredentials credentials;

  /** The client's {@link FailureDetector} ends a handshake with a failed peer much earlier. */
  private final int timeoutMillis;

  // A TLS handshake computes for milliseconds without yielding its carrier. Unbounded, a thousand
  // of them would be queued ahead of every Raft message. Each kind has its own queue, so that a
  // connection between coordinators does not wait behind those from workers.
  private final Semaphore workerPermits;
  private final Semaphore coordinatorPermits = createCpuPermits();
  private final Semaphore outboundPermits = createCpuPermits();

  /** The handshakes in progress whose clients claim the coordinator role. */
  private final Map<InetAddress, Integer> claimCountsByAddress = new ConcurrentHashMap<>();

  /** An authenticated client. {@code session} is null without TLS. */
  record Peer(@Nullable TlsSession session, boolean isCoordinator) {}

  Handshake(TransportConfig config, NodeCredentials credentials) {
    this(config, credentials, createCpuPermits());
  }

  /** {@code workerPermits} bounds the TLS handshakes of accepted workers that compute at once. */
  Handshake(TransportConfig config, NodeCredentials credentials, Semaphore workerPermits) {
    this.workerPermits = workerPermits;
    this.config = config;
    this.credentials = credentials;
    timeoutMillis =
        FailureDetector.MAX_STALLED_TIMEOUTS * Math.toIntExact(config.silenceTimeout().toMillis());
  }

  byte[] createGreeting() {
    // Arrays travel in native byte order, so a peer with another one must see a wrong magic number.
    return ByteBuffer.allocate(GREETING_BYTES)
        .order(ByteOrder.nativeOrder())
        .putInt(MAGIC)
        .put(FrameHeader.WIRE_VERSION)
        .put((byte) (credentials.usesTls() ? 1 : 0))
        .put(createNonce())
        .array();
  }

  /** Connects {@code channel} to {@code nodeId}, and returns the TLS session if there is one. */
  @Nullable TlsSession connectChannel(
      SocketChannel channel, String nodeId, InetSocketAddress address, Runnable onGreeting)
      throws IOException {
    Socket socket = channel.socket();
    socket.connect(address, timeoutMillis);
    enableKeepAlive(socket);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(timeoutMillis);
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] greeting = readBytes(input, GREETING_BYTES);
    checkGreeting(greeting);
    onGreeting.run();

    byte[] role = {(byte) (credentials.getIdentity().isCoordinator() ? 1 : 0)};
    socket.getOutputStream().write(role);
    TlsSession session;
    try {
      session = credentials.usesTls() ? startTls(socket, input, true, outboundPermits) : null;
    } catch (SSLHandshakeException e) {
      if (e.getCause() instanceof CertificateException) {
        throw createCredentialsFailure(socket, e.getMessage());
      }
      throw e;
    }
    String serverId =
        session == null
            ? challengeServer(socket, input, greeting, role)
            : session.verifyPeer().id();
    if (!serverId.equals(nodeId)) {
      throw new ProtocolException(address + " belongs to another node");
    }
    socket.setKeepAlive(false);
    return session;
  }

  /**
   * A client that waits in a handshake sends no heartbeat, so only a keepalive packet draws the
   * reset of a machine that has restarted. Unanswered ones end no handshake before its timeout.
   */
  private void enableKeepAlive(Socket socket) throws IOException {
    int intervalSeconds = Math.ceilDiv(timeoutMillis, 1000 * KEEPALIVE_COUNT);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, intervalSeconds);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, intervalSeconds);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, KEEPALIVE_COUNT);
    socket.setKeepAlive(true);
  }

  /** Authenticates a client that has been sent {@code greeting}, and has claimed a role. */
  Peer acceptChannel(SocketChannel channel, byte[] greeting, byte[] role) throws IOException {
    Socket socket = channel.socket();
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(timeoutMillis);
    DataInputStream input = new DataInputStream(socket.getInputStream());
    boolean isCoordinator = role[0] == 1;
    if (!credentials.usesTls()) {
      challengeClient(socket, input, greeting, role);
      return new Peer(null, isCoordinator);
    }
    TlsSession session =
        isCoordinator
            ? startTlsWithCoordinator(socket, input)
            : startTls(socket, input, false, workerPermits);
    NodeIdentity client = session.verifyPeer();
    if (client.isCoordinator() != isCoordinator) {
      throw new ProtocolException(
          "The certificate of " + client.id() + " has the role " + client.getRole());
    }
    return new Peer(session, isCoordinator);
  }

  /** The role is not verified yet, so one address gets only a small share of that queue. */
  private TlsSession startTlsWithCoordinator(Socket socket, DataInputStream input)
      throws IOException {
    InetAddress address = socket.getInetAddress();
    int claimCount = claimCountsByAddress.merge(address, 1, Integer::sum);
    try {
      return startTls(
          socket,
          input,
          false,
          claimCount <= MAX_COORDINATOR_HANDSHAKES_PER_ADDRESS
              ? coordinatorPermits
              : workerPermits);
    } finally {
      claimCountsByAddress.computeIfPresent(address, (_, count) -> count == 1 ? null : count - 1);
    }
  }

  /** Proves the loopback key, and returns the id of the server once it has proved the key too. */
  private String challengeServer(Socket socket, DataInputStream input, byte[] greeting, byte[] role)
      throws IOException {
    checkLoopback(socket);
    byte[] nonce = createNonce();
    byte[] proof = credentials.computeMac(CLIENT_LABEL, greeting, role, nonce);
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(NONCE_BYTES + MAC_BYTES).put(nonce).put(proof).array());
    byte[] serverProof = readBytes(input, MAC_BYTES);
    byte[] serverId = readBytes(input, input.readUnsignedByte());
    if (!MessageDigest.isEqual(
        serverProof, credentials.computeMac(SERVER_LABEL, proof, serverId))) {
      throw createCredentialsFailure(socket, "its loopback key differs");
    }
    return new String(serverId, StandardCharsets.UTF_8);
  }

  private void challengeClient(Socket socket, DataInputStream input, byte[] greeting, byte[] role)
      throws IOException {
    checkLoopback(socket);
    byte[] nonce = readBytes(input, NONCE_BYTES);
    byte[] proof = readBytes(input, MAC_BYTES);
    if (!MessageDigest.isEqual(
        proof, credentials.computeMac(CLIENT_LABEL, greeting, role, nonce))) {
      socket.getOutputStream().write(new byte[MAC_BYTES + 1]);
      throw new ProtocolException("The client lacks the credentials of this cluster");
    }
    byte[] id = config.nodeId().getBytes(StandardCharsets.UTF_8);
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(MAC_BYTES + 1 + id.length)
                .put(credentials.computeMac(SERVER_LABEL, proof, id))
                .put((byte) id.length)
                .put(id)
                .array());
  }

  /** A node has two carriers for each processor. */
  private static Semaphore createCpuPermits() {
    return new Semaphore(Runtime.getRuntime().availableProcessors(), true);
  }

  private static KeymineException createCredentialsFailure(Socket socket, @Nullable String cause) {
    return new KeymineException(
        ErrorCode.UNAUTHENTICATED,
        "The node at %s has the credentials of another cluster, or expired ones (%s)"
            .formatted(socket.getRemoteSocketAddress(), cause));
  }

  private static void checkLoopback(Socket socket) throws ProtocolException {
    if (!socket.getInetAddress().isLoopbackAddress()) {
      throw new ProtocolException("The loopback key is not valid for " + socket.getInetAddress());
    }
  }

  private TlsSession startTls(
      Socket socket, DataInputStream input, boolean isClient, Semaphore cpuPermits)
      throws IOException {
    TlsSession session = new TlsSession(credentials, isClient);
    session.runHandshake(input, socket.getOutputStream(), cpuPermits);
    return session;
  }

  private byte[] createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return nonce;
  }

  private void checkGreeting(byte[] greeting) throws ProtocolException {
    ByteBuffer fields = ByteBuffer.wrap(greeting).order(ByteOrder.nativeOrder());
    if (fields.getInt() != MAGIC) {
      throw new ProtocolException("The port does not belong to a Keymine node");
    }
    byte version = fields.get();
    if (version != FrameHeader.WIRE_VERSION) {
      throw new ProtocolException(
          "The node has wire version " + version + ", expected " + FrameHeader.WIRE_VERSION);
    }
    if ((fields.get() == 1) != credentials.usesTls()) {
      throw new ProtocolException(
          credentials.usesTls() ? "The node has no TLS" : "The node requires TLS");
    }
  }

  private static byte[] readBytes(DataInputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }
}
