package dev.keymine.client;

import dev.keymine.client.json.JsonObject;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.security.NodeCredentials;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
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
  private static final int PROBE_INTERVAL_MILLIS = 750;
  private static final int LEADER_SEARCH_INTERVAL_MILLIS = 100;
  private static final int UPLOAD_BUFFER_BYTES = 1 << 18;
  private static final int PROBE_TIMEOUT_MILLIS = 3000;
  private static final int STREAM_READ_TIMEOUT_MILLIS = 60_000;

  /** Exceeds the longest poll. A download can take longer to start, so each expiry extends it. */
  private static final int FIRST_GET_TIMEOUT_MILLIS = 90_000;

  private static final int GET_TIMEOUT_FACTOR = 4;

  /** How long the leader may not know of a change of which no further byte is sent. */
  private static final Duration LOST_ATTEMPT_TIMEOUT = Duration.ofSeconds(30);

  private static final String ATTEMPT_ID_HEADER = "Keymine-Attempt-Id";
  private static final String ATTEMPT_ACTIVE_HEADER = "Keymine-Attempt-Active";

  private final ClientConfig config;
  private int getTimeoutMillis = FIRST_GET_TIMEOUT_MILLIS;
  private @Nullable SSLSocketFactory socketFactory;
  private boolean leaderConfirmed;

  /** A response. The body is empty if there is none. */
  record Response(int status, @Nullable String contentType, InputStream body) {}

  /** An abandoned request, whose coordinator is not the leader or does not answer. */
  static final class LeaderLostException extends IOException {
    private static final long serialVersionUID = 1L;

    /** The coordinator that says that it is the leader, if one was found. */
    final @Nullable String leaderUrl;

    LeaderLostException(@Nullable String leaderUrl) {
      super("no response");
      this.leaderUrl = leaderUrl;
    }
  }

  /** One transmission of a request. Thread-safe. */
  private static final class Attempt {
    /** Null for a GET. */
    final @Nullable String id;

    final @Nullable String idempotencyKey;

    /**
     * The last time at which the leader may have been working on it, or a part was sent: a proxy
     * may forward a body only once it is whole.
     */
    volatile long activeNanos = System.nanoTime();

    Attempt(@Nullable String idempotencyKey) {
      this.idempotencyKey = idempotencyKey;
      id = idempotencyKey == null ? null : Long.toHexString(ThreadLocalRandom.current().nextLong());
    }

    void addHeader(HttpURLConnection connection) {
      if (id != null) {
        connection.setRequestProperty(ATTEMPT_ID_HEADER, id);
      }
    }

    /** A coordinator of an earlier release does not send the header. */
    void recordProbe(HttpURLConnection probe) {
      if (!"false".equals(probe.getHeaderField(ATTEMPT_ACTIVE_HEADER))) {
        activeNanos = System.nanoTime();
      }
    }

    boolean isLost() {
      return id != null && System.nanoTime() - activeNanos > LOST_ATTEMPT_TIMEOUT.toNanos();
    }
  }

  CoordinatorConnector(ClientConfig config) {
    this.config = config;
  }

  /**
   * Sends the request. It waits as long as the coordinator says that it is the leader, so a scan
   * may take any time, while a paused or partitioned coordinator is abandoned within seconds. If
   * only its own connection is silent, a GET times out, and any other request fails once the leader
   * is not working on it.
   *
   * @param idempotencyKey the same for all attempts of a request; null for a GET
   * @param streamed whether to return once the header has arrived, and not the whole body
   */
  Response sendRequest(
      String baseUrl, ApiRequest request, @Nullable String idempotencyKey, boolean streamed)
      throws IOException {
    leaderConfirmed = false;
    int timeoutMillis = request.method().equals("GET") ? getTimeoutMillis : 0;
    Attempt attempt = new Attempt(idempotencyKey);
    FutureTask<Response> response =
        new FutureTask<>(
            () -> exchangeMessages(baseUrl, request, attempt, streamed, timeoutMillis));
    Thread.ofPlatform().daemon().name("api-request").start(response);
    try {
      while (true) {
        try {
          return response.get(PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException stillWaiting) {
          String leaderUrl = findLeader(baseUrl, attempt, response);
          if (!baseUrl.equals(leaderUrl) && response.cancel(true)) {
            throw new LeaderLostException(leaderUrl);
          }
          if (attempt.isLost() && response.cancel(true)) {
            throw new IOException(
                "the connection has been silent for " + LOST_ATTEMPT_TIMEOUT.toSeconds() + " s");
          }
          leaderConfirmed |= !response.isDone();
        }
      }
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof SocketTimeoutException) {
        getTimeoutMillis =
            Math.clamp((long) getTimeoutMillis * GET_TIMEOUT_FACTOR, 0, Integer.MAX_VALUE);
      }
      if (failure.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw KeymineException.from(failure);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(interrupt);
    }
  }

  /**
   * Returns whether the coordinator confirmed its leadership while it worked on the last request.
   */
  boolean wasLeaderConfirmed() {
    return leaderConfirmed;
  }

  private Response exchangeMessages(
      String baseUrl, ApiRequest request, Attempt attempt, boolean streamed, int timeoutMillis)
      throws IOException {
    HttpURLConnection connection = createConnection(baseUrl + request.target());
    connection.setReadTimeout(timeoutMillis);
    connection.setRequestMethod(request.method());
    connection.setRequestProperty("Authorization", "Bearer " + config.token());
    attempt.addHeader(connection);
    if (attempt.idempotencyKey != null) {
      connection.setRequestProperty("Idempotency-Key", attempt.idempotencyKey);
    }
    byte[] json =
        request.body() == null
            ? new byte[0]
            : request.body().format().getBytes(StandardCharsets.UTF_8);
    if (request.body() != null || request.file() != null) {
      connection.setRequestProperty(
          "Content-Type", request.file() == null ? "application/json" : "application/octet-stream");
      connection.setDoOutput(true);
      connection.setFixedLengthStreamingMode(
          json.length + (request.file() == null ? 0 : Files.size(request.file())));
    }
    connection.connect();
    if (Thread.currentThread().isInterrupted()) {
      // The attempt was abandoned during the TLS handshake, and must not be executed late.
      connection.disconnect();
      throw new SocketTimeoutException("abandoned");
    }
    if (connection.getDoOutput()) {
      try (OutputStream output = connection.getOutputStream()) {
        output.write(json);
        if (request.file() != null) {
          sendFile(request.file(), output, attempt);
        }
      } catch (IOException failure) {
        connection.disconnect();
        throw failure;
      }
    }
    int status = connection.getResponseCode();
    if (status != HttpURLConnection.HTTP_NO_CONTENT
        && connection.getContentLengthLong() < 0
        && !"chunked".equalsIgnoreCase(connection.getHeaderField("Transfer-Encoding"))) {
      // HttpURLConnection takes the end of the stream for the end of the header, and of the body.
      connection.disconnect();
      throw new EOFException(
          "the response with status " + status + " is truncated or has no length");
    }
    InputStream body =
        status < HttpURLConnection.HTTP_BAD_REQUEST
            ? connection.getInputStream()
            : Objects.requireNonNullElse(
                connection.getErrorStream(), InputStream.nullInputStream());
    if (streamed) {
      return new Response(
          status,
          connection.getContentType(),
          new TimeoutInputStream(body, STREAM_READ_TIMEOUT_MILLIS));
    }
    try (body) {
      byte[] content = body.readAllBytes();
      return new Response(status, connection.getContentType(), new ByteArrayInputStream(content));
    }
  }

  /** Ends once the attempt is abandoned, since an interrupt closes the channel. */
  private static void sendFile(Path file, OutputStream output, Attempt attempt) throws IOException {
    try (FileChannel input = FileChannel.open(file)) {
      ByteBuffer buffer = ByteBuffer.allocate(UPLOAD_BUFFER_BYTES);
      while (input.read(buffer.clear()) >= 0) {
        output.write(buffer.array(), 0, buffer.position());
        attempt.activeNanos = System.nanoTime();
      }
    }
  }

  /**
   * Asks {@code baseUrl} whether it is the leader. While it is silent, the other coordinators are
   * asked too, so that a paused leader is abandoned as soon as it has a successor.
   */
  private @Nullable String findLeader(String baseUrl, Attempt attempt, Future<Response> response)
      throws InterruptedException, ExecutionException {
    Future<Boolean> ownProbe = startProbe(baseUrl, attempt);
    Map<String, Future<Boolean>> otherProbes = new HashMap<>();
    while (!response.isDone()) {
      try {
        return ownProbe.get(LEADER_SEARCH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS) ? baseUrl : null;
      } catch (TimeoutException silent) {
        for (String url : config.coordinators()) {
          Future<Boolean> probe = otherProbes.get(url);
          if (!url.equals(baseUrl) && (probe == null || probe.isDone())) {
            if (probe != null && probe.get()) {
              return url;
            }
            otherProbes.put(url, startProbe(url, /* attempt= */ null));
          }
        }
      }
    }
    return baseUrl;
  }

  private Future<Boolean> startProbe(String baseUrl, @Nullable Attempt attempt) {
    FutureTask<Boolean> probe = new FutureTask<>(() -> isLeader(baseUrl, attempt));
    Thread.ofPlatform().daemon().name("api-probe").start(probe);
    return probe;
  }

  /** Returns the coordinator's {@code /health}, without a retry. */
  JsonObject fetchHealth(String baseUrl) throws IOException {
    return fetchHealth(baseUrl, /* attempt= */ null);
  }

  private JsonObject fetchHealth(String baseUrl, @Nullable Attempt attempt) throws IOException {
    HttpURLConnection connection = createConnection(baseUrl + "/health");
    connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
    if (attempt != null) {
      attempt.addHeader(connection);
    }
    try (InputStream body = connection.getInputStream()) {
      if (attempt != null) {
        attempt.recordProbe(connection);
      }
      return JsonObject.parse(body.readAllBytes());
    }
  }

  private boolean isLeader(String baseUrl, @Nullable Attempt attempt) {
    try {
      return fetchHealth(baseUrl, attempt).getBoolean("leader");
    } catch (IOException | KeymineException failure) {
      return false;
    }
  }

  private synchronized HttpURLConnection createConnection(String url) throws IOException {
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
}
