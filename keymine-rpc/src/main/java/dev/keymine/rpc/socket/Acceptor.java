package dev.keymine.rpc.socket;

import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts connections on an event loop, and authenticates each on a virtual thread. */
final class Acceptor implements EventLoop.Handler {
  /** Bounds the sockets that unauthenticated clients hold; further ones wait in the backlog. */
  private static final int MAX_HANDSHAKES = 4096;

  private final EventLoop loop;
  private final ServerSocketChannel listener;
  private final Handshake handshake;
  private final Function<Handshake.Peer, ServerConnection> connectionFactory;
  private final AtomicInteger handshakeCount = new AtomicInteger();
  private final AtomicBoolean mayLogRefusal = new AtomicBoolean(true);
  private final SelectionKey key;

  Acceptor(
      EventLoop loop,
      ServerSocketChannel listener,
      Handshake handshake,
      Function<Handshake.Peer, ServerConnection> connectionFactory)
      throws IOException {
    this.loop = loop;
    this.listener = listener;
    this.handshake = handshake;
    this.connectionFactory = connectionFactory;
    key = loop.registerChannel(listener, 0, this);
  }

  @Override
  public void handleEvents(int readyOperations) {
    try {
      while (handshakeCount.get() < MAX_HANDSHAKES) {
        SocketChannel channel = listener.accept();
        if (channel == null) {
          return;
        }
        if (loop.isSuspended()) {
          EventLoop.closeChannel(channel);
        } else {
          startHandshake(channel);
        }
      }
    } catch (IOException | OutOfMemoryError e) {
      TransportLog.logWarning("Cannot accept a connection: " + e);
    }
    // Out of a resource. The next tick resumes accepting.
    key.interestOps(0);
  }

  @Override
  public void handleTick() {
    key.interestOps(SelectionKey.OP_ACCEPT);
    mayLogRefusal.set(true);
  }

  @Override
  public void close(Throwable cause) {
    EventLoop.closeChannel(listener);
  }

  private void startHandshake(SocketChannel channel) {
    GreetedClient client = new GreetedClient(channel);
    handshakeCount.incrementAndGet();
    loop.addHandler(client);
    try {
      // The send buffer of a new socket is empty, so the write cannot block.
      channel.write(ByteBuffer.wrap(client.greeting));
      client.roleKey = loop.registerChannel(channel, SelectionKey.OP_READ, client);
    } catch (IOException e) {
      client.close(e);
    }
  }

  /**
   * A connection until its role, or to the end of its probe. The loop sends the greeting and
   * answers a probe, so that both show this process alive however busy the carriers are.
   */
  private final class GreetedClient implements EventLoop.Handler {
    final SocketChannel channel;
    final byte[] greeting = handshake.createGreeting();
    @Nullable SelectionKey roleKey;
    int tickCount;

    /** Null unless the client probes. It receives the probe, and then sends it back. */
    @Nullable ByteBuffer probe;

    boolean hasReceivedProbe;

    GreetedClient(SocketChannel channel) {
      this.channel = channel;
    }

    @Override
    public void handleEvents(int readyOperations) throws IOException {
      loop.requireNotSuspended();
      if (probe != null) {
        echoProbe(probe);
        return;
      }
      ByteBuffer role = ByteBuffer.allocate(1);
      int length = channel.read(role);
      if (length < 0) {
        throw new EOFException("The client closed the connection");
      }
      if (role.get(0) == Handshake.PROBE) {
        probe = ByteBuffer.allocate(Handshake.PROBE_BYTES).put(Handshake.PROBE);
        echoProbe(probe);
      } else if (length > 0) {
        Objects.requireNonNull(roleKey).cancel();
        channel.configureBlocking(true);
        Thread.startVirtualThread(() -> finishHandshake(channel, greeting, role.array()));
        loop.removeHandler(this);
      }
    }

    private void echoProbe(ByteBuffer bytes) throws IOException {
      if (!hasReceivedProbe) {
        if (channel.read(bytes) < 0) {
          throw new EOFException("The client closed the connection");
        }
        if (bytes.hasRemaining()) {
          return;
        }
        hasReceivedProbe = true;
        bytes.flip();
        Objects.requireNonNull(roleKey).interestOps(SelectionKey.OP_WRITE);
      }
      channel.write(bytes);
      if (!bytes.hasRemaining()) {
        throw new EOFException("The client only probed this node");
      }
    }

    @Override
    public void handleTick() throws IOException {
      if (++tickCount
          > (probe == null ? FailureDetector.MAX_STALLED_TIMEOUTS : 1)
              * EventLoop.TICKS_PER_SILENCE_TIMEOUT) {
        throw new SocketTimeoutException("The client sent no role, or only a part of its probe");
      }
    }

    @Override
    public void close(Throwable cause) {
      loop.removeHandler(this);
      EventLoop.closeChannel(channel);
      handshakeCount.decrementAndGet();
    }
  }

  private void finishHandshake(SocketChannel channel, byte[] greeting, byte[] role) {
    try {
      Handshake.Peer peer = handshake.acceptChannel(channel, greeting, role);
      connectionFactory.apply(peer).attachChannel(channel, peer.session());
    } catch (IOException | RuntimeException | Error e) {
      if (!(e instanceof EOFException) && mayLogRefusal.getAndSet(false)) {
        TransportLog.logWarning("Refused " + channel.socket().getRemoteSocketAddress() + ": " + e);
      }
      EventLoop.closeChannel(channel);
    } finally {
      handshakeCount.decrementAndGet();
    }
  }
}
