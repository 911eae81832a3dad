package dev.keymine.cli.client;

import dev.keymine.common.KeymineException;
import dev.keymine.server.json.JsonObject;
import dev.keymine.server.security.NodeCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request to one coordinator. Uses {@code HttpURLConnection}, which starts faster than
 * {@code java.net.http} (journal/api-client.md).
 */
final class CoordinatorConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int PROBE_INTERVAL_MILLIS = 2000;
  private static final int PROBE_TIMEOUT_MILLIS = 3000;
  private static final int GET_READ_TIMEOUT_MILLIS = 60_000;

  private final ClientConfig config;
  private @Nullable SSLSocketFactory socketFactory;

  CoordinatorConnector(ClientConfig config) {
    this.config = config;
  }

  /** Opens a connection. If this throws, the request has not been sent. */
  HttpURLConnection connect(String baseUrl, ApiRequest request) throws IOException {
    HttpURLConnection connection = createConnection(baseUrl + request.target());
    connection.setRequestMethod(request.method());
    connection.setRequestProperty("Authorization", "Bearer " + config.token());
    // A POST may scan a table for any length of time; only the probes bound it.
    connection.setReadTimeout(request.method().equals("POST") ? 0 : GET_READ_TIMEOUT_MILLIS);
    if (request.body() != null) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      // Streaming mode also turns off HttpURLConnection's own silent retry.
      connection.setFixedLengthStreamingMode(encodeBody(request.body()).length);
    }
    connection.connect();
    return connection;
  }

  /**
   * Sends the request and returns the status of the response. It waits as long as the coordinator
   * says that it is the leader, so a paused or partitioned one is abandoned within seconds.
   */
  int sendRequest(HttpURLConnection connection, String baseUrl, ApiRequest request)
      throws IOException {
    FutureTask<Integer> status =
        new FutureTask<>(() -> {
          if (request.body() != null) {
            try (OutputStream body = connection.getOutputStream()) {
              body.write(encodeBody(request.body()));
            }
          }
          return connection.getResponseCode();
        });
    Thread.ofPlatform().daemon().name("api-request").start(status);
    try {
      while (true) {
        try {
          return status.get(PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException stillWaiting) {
          if (!isLeader(baseUrl) && !status.isDone()) {
            throw new SocketTimeoutException("no response");
          }
        }
      }
    } catch (ExecutionException failure) {
      throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(interrupt);
    }
  }

  private boolean isLeader(String baseUrl) {
    try {
      HttpURLConnection connection = createConnection(baseUrl + "/health");
      connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
      try (InputStream body = connection.getInputStream()) {
        return JsonObject.parse(body.readAllBytes()).getBoolean("leader");
      }
    } catch (IOException | KeymineException failure) {
      return false;
    }
  }

  private HttpURLConnection createConnection(String url) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setInstanceFollowRedirects(false);
    connection.setUseCaches(false);
    if (connection instanceof HttpsURLConnection secure && config.caCertificate() != null) {
      if (socketFactory == null) {
        socketFactory = createSocketFactory(config.caCertificate());
      }
      secure.setSSLSocketFactory(socketFactory);
    }
    return connection;
  }

  private static SSLSocketFactory createSocketFactory(Path caCertificate) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(
          null, new TrustManager[] {NodeCredentials.createTrustManager(caCertificate)}, null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException failure) {
      throw KeymineException.from(failure);
    }
  }

  private static byte[] encodeBody(JsonObject body) {
    return body.format().getBytes(StandardCharsets.UTF_8);
  }
}
