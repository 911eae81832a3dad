package dev.keymine.rpc.socket;

import dev.keymine.rpc.codec.EncodedMessage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The outbound connections of one event loop. A flow (one job, or one type of control request) has
 * a connection to itself while it has requests outstanding, because no ordering of frames can
 * overtake the megabytes that another flow has already put into the kernel's buffers. Jobs without
 * high priority share a connection while it has little traffic, which saves handshakes and packets.
 */
final class ConnectionPool {
  static final int MAX_CONNECTIONS_PER_PEER = 4;

  private final EventLoop loop;
  private final TransportConfig config;
  private final Handshake handshake;
  private final AddressResolver resolver;

  // Used only by the loop's thread.
  private final Map<String, List<ClientConnection>> connectionsByNode = new HashMap<>();

  ConnectionPool(
      EventLoop loop, TransportConfig config, Handshake handshake, AddressResolver resolver) {
    this.loop = loop;
    this.config = config;
    this.handshake = handshake;
    this.resolver = resolver;
  }

  void startCall(Call call, EncodedMessage request) {
    boolean submitted =
        loop.submitTask(() -> {
          try {
            loop.requireNotSuspended();
            selectConnection(call).startCall(call, request);
          } catch (IOException | RuntimeException | Error e) {
            call.failWith(e);
          }
        });
    if (!submitted) {
      call.failWith(new IOException("The transport is closed"));
    }
  }

  void cancelCall(Call call) {
    loop.submitTask(() -> {
      for (ClientConnection connection : connectionsByNode.getOrDefault(call.nodeId(), List.of())) {
        connection.cancelCall(call.id());
      }
    });
  }

  private ClientConnection selectConnection(Call call) {
    List<ClientConnection> connections =
        connectionsByNode.computeIfAbsent(call.nodeId(), _ -> new ArrayList<>(1));
    ClientConnection available = null;
    for (ClientConnection connection : connections) {
      if (connection.carriesFlow(call.flowId())) {
        return connection;
      }
      if (available == null
          && (connection.isIdle() || (call.sharesConnection() && connection.isShareable()))) {
        available = connection;
      }
    }
    if (available != null) {
      return available;
    }
    if (connections.size() == MAX_CONNECTIONS_PER_PEER) {
      return Collections.min(connections, Comparator.comparingLong(Connection::getRecentBytes));
    }
    CompletableFuture<Thread> opener = new CompletableFuture<>();
    ClientConnection connection =
        new ClientConnection(
            loop,
            config,
            () -> resolver.isReportedAlive(call.nodeId()),
            closed -> {
              // Ends a handshake that is still in progress.
              Thread.startVirtualThread(() -> opener.join().interrupt());
              removeConnection(call.nodeId(), closed);
            });
    opener.complete(Thread.startVirtualThread(() -> openChannel(call.nodeId(), connection)));
    loop.addHandler(connection);
    connections.add(connection);
    return connection;
  }

  private void removeConnection(String nodeId, ClientConnection connection) {
    List<ClientConnection> connections = connectionsByNode.get(nodeId);
    if (connections == null || !connections.remove(connection)) {
      return;
    }
    if (connections.isEmpty()) {
      connectionsByNode.remove(nodeId);
    } else if (!connection.isIdle()) {
      // After a power loss of the peer, each of its idle connections would fail one more request.
      for (ClientConnection idle : connections.stream().filter(ClientConnection::isIdle).toList()) {
        idle.close(new IOException("Another connection to " + nodeId + " failed"));
      }
    }
  }

  private void openChannel(String nodeId, ClientConnection connection) {
    SocketChannel channel = null;
    try {
      InetSocketAddress address = resolver.resolveAddress(nodeId);
      if (address == null) {
        throw new UnknownHostException("No address is known");
      }
      InetSocketAddress resolved =
          new InetSocketAddress(address.getHostString(), address.getPort());
      connection.setPeerAddress(resolved);
      channel = SocketChannel.open();
      TlsSession session =
          handshake.connectChannel(channel, nodeId, resolved, connection::recordGreeting);
      connection.attachChannel(channel, session);
    } catch (IOException | RuntimeException | Error e) {
      if (channel != null) {
        EventLoop.closeChannel(channel);
      }
      loop.submitTask(() -> connection.close(e));
    }
  }
}
