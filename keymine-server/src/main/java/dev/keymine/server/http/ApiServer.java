package dev.keymine.server.http;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.service.ClusterService;
import java.net.InetSocketAddress;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/** The HTTP API and the web page of one coordinator. */
public final class ApiServer implements AutoCloseable {
  private static final int MAX_THREAD_COUNT = 2048;

  /** For requests without a token, and for users who have few requests in progress. */
  private static final int SPARE_THREAD_COUNT = 256;

  private static final int MIN_THREAD_COUNT = 4;
  private static final int MAX_HEADER_BYTES = 64 << 10;
  private static final int ACCEPT_QUEUE_SIZE = 1024;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final Server server;
  private final ServerConnector connector;

  private ApiServer(Server server, ServerConnector connector) {
    this.server = server;
    this.connector = connector;
  }

  /**
   * Serves {@code service} at {@code address}.
   *
   * @param tlsContext the server's key and certificate, or null for plain HTTP, which is refused
   *     unless {@code address} is a loopback address
   */
  public static ApiServer start(
      ClusterService service, InetSocketAddress address, @Nullable SSLContext tlsContext) {
    if (tlsContext == null
        && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The API needs TLS credentials on the non-loopback address " + address.getHostString());
    }
    // Platform threads: formatting a result would occupy the carriers of the node's virtual
    // threads.
    QueuedThreadPool threads = new QueuedThreadPool(MAX_THREAD_COUNT, MIN_THREAD_COUNT);
    threads.setLowThreadsThreshold(SPARE_THREAD_COUNT);
    threads.setName("http");
    threads.setStopTimeout(200);
    Server server = new Server(threads);
    ServerConnector connector = createConnector(server, tlsContext);
    connector.setHost(address.getHostString());
    connector.setPort(address.getPort());
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    server.addConnector(connector);
    server.setHandler(new ApiHandler(service));
    server.setErrorHandler(ApiHandler::handleProtocolError);
    try {
      server.start();
    } catch (Exception failure) {
      LifeCycle.stop(server);
      throw new KeymineException(
          ErrorCode.UNAVAILABLE, "Cannot serve the API: " + failure.getMessage(), failure);
    }
    return new ApiServer(server, connector);
  }

  public int getPort() {
    return connector.getLocalPort();
  }

  @Override
  public void close() {
    LifeCycle.stop(server);
  }

  private static ServerConnector createConnector(Server server, @Nullable SSLContext tlsContext) {
    HttpConfiguration configuration = new HttpConfiguration();
    configuration.setSendServerVersion(false);
    configuration.setRequestHeaderSize(MAX_HEADER_BYTES);
    HttpConnectionFactory http = new HttpConnectionFactory(configuration);
    if (tlsContext == null) {
      return new ServerConnector(server, 1, 1, http);
    }
    // The client verifies the host name; the server has one certificate and no virtual hosts.
    configuration.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    SslContextFactory.Server tls = new SslContextFactory.Server();
    tls.setSslContext(tlsContext);
    return new ServerConnector(
        server, 1, 1, new SslConnectionFactory(tls, http.getProtocol()), http);
  }
}
