package dev.keymine.rpc.socket;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;

/**
 * Tests whether a node both receives and sends full packets on a new connection. Both ends run on
 * event loops, so the answer does not depend on a free carrier of the virtual threads.
 */
final class Probe implements EventLoop.Handler {
  private final EventLoop loop;
  private final SocketChannel channel;
  private final ByteBuffer request =
      ByteBuffer.allocate(Handshake.PROBE_BYTES).put(0, Handshake.PROBE);
  private final ByteBuffer reply =
      ByteBuffer.allocate(Handshake.GREETING_BYTES + Handshake.PROBE_BYTES);
  private final CompletableFuture<Boolean> answered = new CompletableFuture<>();
  private int tickCount;

  private Probe(EventLoop loop, SocketChannel channel) {
    this.loop = loop;
    this.channel = channel;
  }

  /** The thread of {@code loop} calls this, and completes the result within a silence timeout. */
  static CompletableFuture<Boolean> startProbe(EventLoop loop, InetSocketAddress address) {
    Probe probe;
    try {
      probe = new Probe(loop, SocketChannel.open());
    } catch (IOException e) {
      return CompletableFuture.completedFuture(false);
    }
    try {
      loop.addHandler(probe);
      loop.registerChannel(probe.channel, SelectionKey.OP_CONNECT, probe);
      if (probe.channel.connect(address)) {
        probe.sendRequest();
      }
    } catch (IOException | RuntimeException e) {
      probe.close(e);
    }
    return probe.answered;
  }

  @Override
  public void handleEvents(int readyOperations) throws IOException {
    if (channel.isConnectionPending()) {
      if (channel.finishConnect()) {
        sendRequest();
      }
    } else if (request.hasRemaining()) {
      sendRequest();
    } else if (channel.read(reply) < 0 || !reply.hasRemaining()) {
      answered.complete(
          !reply.hasRemaining() && reply.get(Handshake.GREETING_BYTES) == Handshake.PROBE);
      throw new EOFException("The probe has ended");
    }
  }

  @Override
  public void handleTick() throws IOException {
    if (++tickCount > EventLoop.TICKS_PER_SILENCE_TIMEOUT) {
      throw new EOFException("The probe has timed out");
    }
  }

  @Override
  public void close(Throwable cause) {
    loop.removeHandler(this);
    EventLoop.closeChannel(channel);
    answered.complete(false);
  }

  private void sendRequest() throws IOException {
    channel.write(request);
    loop.registerChannel(
        channel, request.hasRemaining() ? SelectionKey.OP_WRITE : SelectionKey.OP_READ, this);
  }
}
