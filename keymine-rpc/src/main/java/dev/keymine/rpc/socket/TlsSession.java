package dev.keymine.rpc.socket;

import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.rpc.security.NodeIdentity;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Mutual TLS 1.3 on one connection. Unlike an {@code SSLSocket}, it keeps no buffer between whole
 * records, and lets one system call carry many records.
 */
final class TlsSession {
  static final int MAX_PLAINTEXT_BYTES = 16 << 10;
  static final int MAX_RECORD_BYTES = MAX_PLAINTEXT_BYTES + 1024;

  private static final int RECORD_HEADER_BYTES = 5;
  private static final byte[] NO_BYTES = {};

  private final NodeCredentials credentials;
  private final SSLEngine engine;
  private @Nullable NodeIdentity peer;
  private byte[] partialRecord = NO_BYTES;

  private interface HandshakeStep {
    SSLEngineResult run() throws SSLException;
  }

  TlsSession(NodeCredentials credentials, boolean isClient) {
    this.credentials = credentials;
    engine = credentials.getSslContext().createSSLEngine();
    engine.setUseClientMode(isClient);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    parameters.setCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256"});
    parameters.setNamedGroups(new String[] {"x25519"});
    parameters.setNeedClientAuth(true);
    engine.setSSLParameters(parameters);
  }

  /**
   * Runs the handshake on blocking streams, and reads no byte that follows it. It holds one of
   * {@code cpuPermits} while it computes, and none while it waits for the peer.
   */
  void runHandshake(DataInputStream input, OutputStream output, Semaphore cpuPermits)
      throws IOException {
    ByteBuffer record = ByteBuffer.allocate(MAX_RECORD_BYTES);
    ByteBuffer empty = ByteBuffer.allocate(MAX_RECORD_BYTES);
    engine.beginHandshake();
    while (engine.getHandshakeStatus() != SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING) {
      if (engine.getHandshakeStatus() == SSLEngineResult.HandshakeStatus.NEED_WRAP) {
        runStep(cpuPermits, () -> engine.wrap(ByteBuffer.wrap(NO_BYTES), record.clear()));
        output.write(record.array(), 0, record.position());
      } else {
        input.readFully(record.clear().array(), 0, RECORD_HEADER_BYTES);
        int length = record.getChar(RECORD_HEADER_BYTES - Character.BYTES);
        if (RECORD_HEADER_BYTES + length > MAX_RECORD_BYTES) {
          throw new SSLException("A TLS record has length=" + length);
        }
        input.readFully(record.array(), RECORD_HEADER_BYTES, length);
        runStep(cpuPermits, () -> engine.unwrap(record.limit(RECORD_HEADER_BYTES + length), empty));
      }
    }
  }

  /**
   * Returns the node that the peer's verified certificate names, or throws if that is revoked by
   * now.
   */
  NodeIdentity verifyPeer() throws SSLException {
    X509Certificate certificate = (X509Certificate) engine.getSession().getPeerCertificates()[0];
    if (peer == null) {
      peer = NodeIdentity.findInCertificate(certificate);
    }
    if (peer == null) {
      throw new SSLException("The peer's certificate names no node");
    }
    if (credentials.isRevoked(peer.id(), certificate)) {
      throw new SSLException("The certificate of " + peer.id() + " is revoked");
    }
    return peer;
  }

  /** Encrypts all of {@code plaintext} into {@code target}. */
  void encryptBytes(ByteBuffer plaintext, ByteBuffer target, IoBuffers buffers)
      throws SSLException {
    // The JDK's AES-GCM works on arrays, and would copy a native buffer through temporary ones.
    while (plaintext.hasRemaining()) {
      ByteBuffer record = buffers.getCiphertextBuffer();
      checkResult(engine.wrap(plaintext, record));
      target.put(record.flip());
    }
  }

  /** Consumes all of {@code source}, and returns the plaintext of the records that it completes. */
  ByteBuffer decryptBytes(ByteBuffer source, IoBuffers buffers) throws SSLException {
    ByteBuffer ciphertext = buffers.getCiphertextBuffer().put(partialRecord).put(source).flip();
    ByteBuffer plaintext = buffers.getPlaintextBuffer();
    while (ciphertext.hasRemaining()) {
      SSLEngineResult result = engine.unwrap(ciphertext, plaintext);
      if (result.getStatus() == SSLEngineResult.Status.BUFFER_UNDERFLOW) {
        break;
      }
      checkResult(result);
    }
    partialRecord = ciphertext.hasRemaining() ? new byte[ciphertext.remaining()] : NO_BYTES;
    ciphertext.get(partialRecord);
    return plaintext.flip();
  }

  private void runStep(Semaphore cpuPermits, HandshakeStep step) throws SSLException {
    cpuPermits.acquireUninterruptibly();
    try {
      checkResult(step.run());
    } finally {
      cpuPermits.release();
    }
  }

  private void checkResult(SSLEngineResult result) throws SSLException {
    if (result.getStatus() != SSLEngineResult.Status.OK) {
      throw new SSLException("The TLS engine returned " + result.getStatus());
    }
    for (Runnable task = engine.getDelegatedTask();
        task != null;
        task = engine.getDelegatedTask()) {
      task.run();
    }
  }
}
