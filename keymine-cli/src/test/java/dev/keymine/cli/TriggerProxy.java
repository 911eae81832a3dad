package dev.keymine.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicBoolean;

/** Forwards loopback connections, and injects a fault in the middle of one large response. */
final class TriggerProxy implements AutoCloseable {
  private final ServerSocket server;
  private final int targetPort;
  private final long triggerBytes;
  private final Runnable fault;
  private final AtomicBoolean triggered = new AtomicBoolean();

  /**
   * Runs {@code fault} once, and then cuts the connection, when one connection has returned {@code
   * triggerBytes}.
   */
  TriggerProxy(int targetPort, long triggerBytes, Runnable fault) throws IOException {
    this(0, targetPort, triggerBytes, fault);
  }

  /** The same on a given {@code port}. */
  TriggerProxy(int port, int targetPort, long triggerBytes, Runnable fault) throws IOException {
    server = new ServerSocket(port, 128, InetAddress.getLoopbackAddress());
    this.targetPort = targetPort;
    this.triggerBytes = triggerBytes;
    this.fault = fault;
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + server.getLocalPort();
  }

  boolean wasTriggered() {
    return triggered.get();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = server.accept();
        Thread.startVirtualThread(() -> forwardConnection(client));
      }
    } catch (IOException e) {
      // The proxy was closed.
    }
  }

  private void forwardConnection(Socket client) {
    try (client;
        Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      Thread.startVirtualThread(() -> forwardRequests(client, target));
      byte[] buffer = new byte[64 << 10];
      long totalBytes = 0;
      for (int count; (count = target.getInputStream().read(buffer)) >= 0; ) {
        client.getOutputStream().write(buffer, 0, count);
        totalBytes += count;
        if (totalBytes >= triggerBytes && triggered.compareAndSet(false, true)) {
          fault.run();
          return;
        }
      }
    } catch (IOException e) {
      // Closing both sockets passes the failure on.
    }
  }

  private static void forwardRequests(Socket client, Socket target) {
    try (target) {
      client.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException e) {
      // Closing the target ends the other direction.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
