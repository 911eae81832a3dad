package dev.keymine.rpc.socket;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.security.NodeCredentials;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates both ends of a new connection, with blocking I/O.
 *
 * <ol>
 *   <li>The server sends a greeting: a magic number, the wire version and a nonce.
 *   <li>The client sends a nonce, the node id that it expects, whether TLS follows, and an HMAC of
 *       all this and the greeting. A coordinator adds a second HMAC under the coordinators' key,
 *       and a worker zeros.
 *   <li>The server sends its verdict and an HMAC of the whole exchange.
 *   <li>Off loopback, a mutual TLS handshake follows. It is bound to the server's HMAC, so that a
 *       relay cannot pass the session on to another node of the cluster.
 * </ol>
 */
final class Handshake {
  private static final int MAGIC = 0x4b4d494e;
  private static final int NONCE_BYTES = 16;
  private static final int GREETING_BYTES = Integer.BYTES + 1 + NONCE_BYTES;
  private static final int MAC_BYTES = 32;
  private static final byte[] CLIENT_LABEL = "client".getBytes(StandardCharsets.US_ASCII);
  private static final byte[] SERVER_LABEL = "server".getBytes(StandardCharsets.US_ASCII);

  private static final int ACCEPTED = 0;
  private static final int WRONG_CREDENTIALS = 1;
  private static final int WRONG_NODE = 2;
  private static final int TLS_REQUIRED = 3;

  /** After the greeting the peer is known to run, and may be busy with hundreds of handshakes. */
  private static final int SILENCE_TIMEOUTS_AFTER_GREETING = 4;

  private final SecureRandom random = new SecureRandom();
  private final TransportConfig config;
  private final NodeCredentials credentials;
  private final int timeoutMillis;

  // A TLS handshake computes for milliseconds without yielding its carrier. Unbounded, a thousand
  // of them would be queued ahead of every Raft message. Each kind has its own queue, so that a
  // connection between coordinators does not wait behind those from workers.
  private final Semaphore workerPermits;
  private final Semaphore coordinatorPermits = createCpuPermits();
  private final Semaphore outboundPermits = createCpuPermits();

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
    this.timeoutMillis = Math.toIntExact(config.silenceTimeout().toMillis());
  }

  byte[] createGreeting() {
    // Arrays travel in native byte order, so a peer with another one must see a wrong magic number.
    return ByteBuffer.allocate(GREETING_BYTES)
        .order(ByteOrder.nativeOrder())
        .putInt(MAGIC)
        .put(FrameHeader.WIRE_VERSION)
        .put(createNonce())
        .array();
  }

  /** Connects {@code channel} to {@code nodeId}, and returns the TLS session if there is one. */
  @Nullable TlsSession connectChannel(
      SocketChannel channel, String nodeId, InetSocketAddress address) throws IOException {
    Socket socket = channel.socket();
    socket.connect(address, timeoutMillis);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(timeoutMillis);
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] greeting = readBytes(input, GREETING_BYTES);
    checkGreeting(greeting);
    socket.setSoTimeout(SILENCE_TIMEOUTS_AFTER_GREETING * timeoutMillis);

    boolean usesTls = requiresTls(socket);
    byte[] hello = encodeHello(createNonce(), nodeId, usesTls);
    byte[] proof = credentials.computeMac(CLIENT_LABEL, greeting, hello);
    byte[] roleProof =
        Objects.requireNonNullElse(credentials.computeCoordinatorMac(proof), new byte[MAC_BYTES]);
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(hello.length + 2 * MAC_BYTES)
                .put(hello)
                .put(proof)
                .put(roleProof)
                .array());

    int verdict = input.readUnsignedByte();
    byte[] serverProof = readBytes(input, MAC_BYTES);
    if (verdict == WRONG_CREDENTIALS
        || !MessageDigest.isEqual(serverProof, computeServerProof(proof, verdict))) {
      throw new KeymineException(
          ErrorCode.UNAUTHENTICATED,
          "Node %s at %s has the credentials of another cluster".formatted(nodeId, address));
    }
    if (verdict != ACCEPTED) {
      throw new ProtocolException(
          address + (verdict == WRONG_NODE ? " belongs to another node" : " requires TLS"));
    }
    return usesTls ? startTls(socket, input, true, serverProof, outboundPermits) : null;
  }

  /** Authenticates a client that has been sent {@code greeting}. */
  Peer acceptChannel(SocketChannel channel, byte[] greeting) throws IOException {
    Socket socket = channel.socket();
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(SILENCE_TIMEOUTS_AFTER_GREETING * timeoutMillis);
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] nonce = readBytes(input, NONCE_BYTES);
    String expectedNodeId = input.readUTF();
    boolean usesTls = input.readBoolean();
    byte[] proof = readBytes(input, MAC_BYTES);
    byte[] roleProof = readBytes(input, MAC_BYTES);

    byte[] hello = encodeHello(nonce, expectedNodeId, usesTls);
    if (!MessageDigest.isEqual(proof, credentials.computeMac(CLIENT_LABEL, greeting, hello))) {
      sendVerdict(socket, WRONG_CREDENTIALS, new byte[MAC_BYTES]);
      throw new ProtocolException("The client lacks the credentials of this cluster");
    }
    int verdict = ACCEPTED;
    if (!expectedNodeId.equals(config.nodeId())) {
      verdict = WRONG_NODE;
    } else if (!usesTls && requiresTls(socket)) {
      verdict = TLS_REQUIRED;
    }
    byte[] serverProof = computeServerProof(proof, verdict);
    sendVerdict(socket, verdict, serverProof);
    if (verdict != ACCEPTED) {
      throw new ProtocolException("The client expects node " + expectedNodeId + ", TLS=" + usesTls);
    }
    boolean isCoordinator =
        MessageDigest.isEqual(roleProof, credentials.computeCoordinatorMac(proof));
    Semaphore cpuPermits = isCoordinator ? coordinatorPermits : workerPermits;
    return new Peer(
        usesTls ? startTls(socket, input, false, serverProof, cpuPermits) : null, isCoordinator);
  }

  /** A node has two carriers for each processor. */
  private static Semaphore createCpuPermits() {
    return new Semaphore(Runtime.getRuntime().availableProcessors(), true);
  }

  private boolean requiresTls(Socket socket) {
    return config.tlsOnLoopback() || !socket.getInetAddress().isLoopbackAddress();
  }

  private TlsSession startTls(
      Socket socket, DataInputStream input, boolean isClient, byte[] binding, Semaphore cpuPermits)
      throws IOException {
    TlsSession session =
        new TlsSession(credentials.getSslContext(), isClient, HexFormat.of().formatHex(binding));
    session.runHandshake(input, socket.getOutputStream(), cpuPermits);
    return session;
  }

  private byte[] computeServerProof(byte[] clientProof, int verdict) {
    return credentials.computeMac(SERVER_LABEL, clientProof, new byte[] {(byte) verdict});
  }

  private byte[] createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return nonce;
  }

  private static void checkGreeting(byte[] greeting) throws ProtocolException {
    ByteBuffer fields = ByteBuffer.wrap(greeting).order(ByteOrder.nativeOrder());
    if (fields.getInt() != MAGIC) {
      throw new ProtocolException("The port does not belong to a Keymine node");
    }
    byte version = fields.get();
    if (version != FrameHeader.WIRE_VERSION) {
      throw new ProtocolException(
          "The node has wire version " + version + ", expected " + FrameHeader.WIRE_VERSION);
    }
  }

  private static byte[] encodeHello(byte[] nonce, String nodeId, boolean usesTls)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.write(nonce);
    output.writeUTF(nodeId);
    output.writeBoolean(usesTls);
    return bytes.toByteArray();
  }

  private static void sendVerdict(Socket socket, int verdict, byte[] proof) throws IOException {
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(1 + MAC_BYTES).put((byte) verdict).put(proof).array());
  }

  private static byte[] readBytes(DataInputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }
}
