package dev.keymine.rpc.socket;

import dev.keymine.common.Futures;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** A loopback relay to one node that can discard, throttle, corrupt and record its traffic. */
final class TcpProxy implements AutoCloseable {
  final Direction upstream = new Direction();
  final Direction downstream = new Direction();

  /** Omits liveness probes, which a client sends whenever a loaded machine delays its peer. */
  final AtomicInteger acceptedCount = new AtomicInteger();

  final AtomicInteger openCount = new AtomicInteger();

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  static final class Direction {
    final AtomicBoolean corruptsNextChunk = new AtomicBoolean();
    final AtomicLong byteCount = new AtomicLong();
    volatile boolean discards;

    /** A connection stalls for good at its first larger chunk, as on a link with a wrong MTU. */
    volatile int maxChunkBytes = Integer.MAX_VALUE;

    /** Delays the next chunk, and so its connection alone, as repeated packet loss does. */
    final AtomicReference<Duration> nextStall = new AtomicReference<>(Duration.ZERO);

    volatile Duration delayPerChunk = Duration.ZERO;
    volatile Consumer<String> observer = _ -> {};
  }

  TcpProxy(InetSocketAddress target) throws IOException {
    Thread.ofPlatform().daemon().start(() -> acceptConnections(target));
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    sockets.forEach(EventLoop::closeChannel);
  }

  private void acceptConnections(InetSocketAddress target) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(target.getAddress(), target.getPort());
        sockets.addAll(List.of(client, server));
        openCount.incrementAndGet();
        Thread.ofPlatform().daemon().start(() -> relayBytes(server, client, downstream));
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              relayBytes(client, server, upstream);
              openCount.decrementAndGet();
            });
      }
    } catch (IOException e) {
      EventLoop.closeChannel(listener);
    }
  }

  private void relayBytes(Socket source, Socket target, Direction direction) {
    try (source;
        target) {
      InputStream input = source.getInputStream();
      byte[] chunk = new byte[8192];
      int length = input.read(chunk);
      if (direction == upstream && (length <= 0 || chunk[0] != Handshake.PROBE)) {
        acceptedCount.incrementAndGet();
      }
      for (boolean isStalled = false; length > 0; length = input.read(chunk)) {
        isStalled |= length > direction.maxChunkBytes;
        direction.byteCount.addAndGet(length);
        direction.observer.accept(new String(chunk, 0, length, StandardCharsets.ISO_8859_1));
        if (direction.corruptsNextChunk.getAndSet(false)) {
          chunk[length - 1] ^= 1;
        }
        Futures.sleep(direction.nextStall.getAndSet(Duration.ZERO));
        if (!direction.discards && !isStalled) {
          target.getOutputStream().write(chunk, 0, length);
        }
        Futures.sleep(direction.delayPerChunk);
      }
    } catch (IOException e) {
      EventLoop.closeChannel(target);
    }
  }
}
