package dev.keymine.rpc.socket;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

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
    byte[] greeting = handshake.createGreeting();
    try {
      // The loop sends it, so that it shows this process alive however busy the carriers are. The
      // send buffer of a new socket is empty, so the write cannot block.
      channel.write(ByteBuffer.wrap(greeting));
    } catch (IOException e) {
      EventLoop.closeChannel(channel);
      return;
    }
    Thread.startVirtualThread(() -> finishHandshake(channel, greeting));
    handshakeCount.incrementAndGet();
  }

  private void finishHandshake(SocketChannel channel, byte[] greeting) {
    try {
      Handshake.Peer peer = handshake.acceptChannel(channel, greeting);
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
