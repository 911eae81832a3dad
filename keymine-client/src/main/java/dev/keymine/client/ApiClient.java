package dev.keymine.client;

import dev.keymine.client.json.JsonObject;
import dev.keymine.common.Backoff;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Sends requests to the leader, and retries them across a change of leader. Not thread-safe. */
public final class ApiClient {
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(20), Duration.ofMillis(350));
  private static final Duration WARNING_DELAY = Duration.ofSeconds(3);

  /** Bounds the repetitions of a long request that always fails. */
  private static final int MAX_TIMEOUT_RESTART_COUNT = 3;

  private final CoordinatorConnector connector;
  private final List<String> coordinators;
  private final Consumer<String> warningListener;
  private Duration retryTimeout;
  private int coordinatorIndex;

  /** Consumes the body of a successful response. */
  private interface BodyReader {
    void readBody(InputStream body) throws IOException;
  }

  /** What ended an attempt, from the least to the most informative for the user. */
  private enum Cause {
    REDIRECTED,
    UNREACHABLE,
    NO_LEADER,
    REFUSED_BY_LEADER
  }

  /** An attempt that another attempt may correct. */
  private record Failure(Cause cause, String message, @Nullable String leaderUrl) {}

  /**
   * Creates a client without contacting a coordinator.
   *
   * @param retryTimeout how long a request is retried after its first failed attempt
   * @param warningListener is told once per request that the retries are taking long
   */
  public ApiClient(ClientConfig config, Duration retryTimeout, Consumer<String> warningListener) {
    connector = new CoordinatorConnector(config);
    coordinators = new ArrayList<>(config.coordinators());
    this.retryTimeout = retryTimeout;
    this.warningListener = warningListener;
  }

  public void setRetryTimeout(Duration retryTimeout) {
    this.retryTimeout = retryTimeout;
  }

  /** Returns the response, or an empty object if it has no body. */
  public JsonObject send(ApiRequest request) {
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    execute(
        request,
        /* streamed= */ false,
        body -> {
          response.reset();
          body.transferTo(response);
        },
        () -> 0);
    return response.size() == 0 ? new JsonObject() : JsonObject.parse(response.toByteArray());
  }

  /** Returns the {@code /health} of one coordinator, without a retry. */
  public JsonObject fetchHealth(String coordinatorUrl) throws IOException {
    return connector.fetchHealth(coordinatorUrl);
  }

  /** Sends no further request to a coordinator whose {@code /health} has one of {@code ids}. */
  public void excludeCoordinators(List<String> ids) {
    List<String> excludedUrls =
        coordinators.stream().filter(url -> !ids.isEmpty() && hasAnyId(url, ids)).toList();
    if (excludedUrls.size() == coordinators.size()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The configured coordinators %s are all among %s. Configure the address of another"
              .formatted(coordinators, ids));
    }
    coordinators.removeAll(excludedUrls);
    coordinatorIndex = 0;
  }

  private boolean hasAnyId(String url, List<String> ids) {
    try {
      return ids.contains(fetchHealth(url).getString("id"));
    } catch (IOException | KeymineException _) {
      // The request itself reports or skips a coordinator that does not answer.
      return false;
    }
  }

  /** Copies the response to {@code output}. If this returns, the copy is whole. */
  public void downloadResponse(ApiRequest request, OutputStream output) {
    ResumableDownload download = new ResumableDownload(output);
    execute(request, /* streamed= */ true, download::copyBody, download::getWrittenBytes);
  }

  /**
   * Retries until the timeout. It restarts whenever {@code progress} grows, and after a long
   * attempt on the leader, such as a scan.
   */
  private void execute(
      ApiRequest request, boolean streamed, BodyReader reader, LongSupplier progress) {
    String idempotencyKey = request.method().equals("GET") ? null : UUID.randomUUID().toString();
    boolean warned = false;
    long firstFailureNanos = 0;
    long lastProgress = -1;
    Failure reported = null;
    int retryIndex = 0;
    int restartCount = 0;
    for (int attemptIndex = 0; ; attemptIndex++) {
      Failure failure =
          attemptRequest(
              coordinators.get(coordinatorIndex), request, idempotencyKey, streamed, reader);
      if (failure == null) {
        return;
      }

      if (progress.getAsLong() > lastProgress
          || (connector.wasLeaderConfirmed() && restartCount++ < MAX_TIMEOUT_RESTART_COUNT)) {
        lastProgress = progress.getAsLong();
        retryIndex = 0;
        firstFailureNanos = System.nanoTime();
      }
      if (reported == null || failure.cause().compareTo(reported.cause()) >= 0) {
        reported = failure;
      }
      Duration elapsed = Duration.ofNanos(System.nanoTime() - firstFailureNanos);
      boolean triedAll = attemptIndex >= coordinators.size();
      if (triedAll && elapsed.compareTo(retryTimeout) >= 0) {
        String suffix = lastProgress > 0 ? "; the output is truncated" : "";
        throw new KeymineException(ErrorCode.UNAVAILABLE, reported.message() + suffix);
      }
      if (!warned && elapsed.compareTo(WARNING_DELAY) >= 0) {
        warned = true;
        warningListener.accept(
            reported.message() + "; retrying for up to " + retryTimeout.toSeconds() + " s");
      }
      selectCoordinator(failure.leaderUrl());
      if (triedAll) {
        BACKOFF.sleepBeforeRetry(retryIndex++);
      }
    }
  }

  private void selectCoordinator(@Nullable String leaderUrl) {
    if (leaderUrl == null) {
      coordinatorIndex = (coordinatorIndex + 1) % coordinators.size();
      return;
    }
    String url = ClientConfig.normalizeUrl(leaderUrl);
    if (!coordinators.contains(url)) {
      coordinators.add(url);
    }
    coordinatorIndex = coordinators.indexOf(url);
  }

  /** Returns null on success, and throws a failure that no retry can correct. */
  private @Nullable Failure attemptRequest(
      String url,
      ApiRequest request,
      @Nullable String idempotencyKey,
      boolean streamed,
      BodyReader reader) {
    try {
      CoordinatorConnector.Response response =
          connector.sendRequest(url, request, idempotencyKey, streamed);
      try (InputStream body = response.body()) {
        if (response.status() != HttpURLConnection.HTTP_OK
            && response.status() != HttpURLConnection.HTTP_NO_CONTENT) {
          return readFailure(url, response);
        }
        reader.readBody(body);
      }
      return null;
    } catch (IOException failure) {
      if (failure instanceof SSLHandshakeException handshake
          && handshake.getCause() instanceof CertificateException) {
        throw new KeymineException(
            ErrorCode.UNAUTHENTICATED,
            "The certificate of %s is not trusted; check ca_certificate (%s)"
                .formatted(url, failure.getMessage()),
            failure);
      }
      return new Failure(
          Cause.UNREACHABLE,
          "Cannot reach " + url + " (" + failure.getMessage() + ")",
          failure instanceof CoordinatorConnector.LeaderLostException lost ? lost.leaderUrl : null);
    }
  }

  private static Failure readFailure(String url, CoordinatorConnector.Response response)
      throws IOException {
    if (response.status() == HttpURLConnection.HTTP_UNAUTHORIZED) {
      // HttpURLConnection discards the body of a 401 in streaming mode.
      throw new KeymineException(
          ErrorCode.UNAUTHENTICATED, url + " refused the token: it is wrong or was revoked");
    }
    if (!"application/json".equals(response.contentType())) {
      return new Failure(
          Cause.UNREACHABLE, url + " answered HTTP status " + response.status(), null);
    }
    JsonObject error = JsonObject.parse(response.body().readAllBytes()).getObject("error");
    String message = error.getString("message");
    return switch (error.getString("code")) {
      case "not_leader" ->
          new Failure(
              error.hasValue("leader_url") ? Cause.REDIRECTED : Cause.NO_LEADER,
              message,
              error.findString("leader_url"));
      case "unavailable", "cancelled" -> new Failure(Cause.REFUSED_BY_LEADER, message, null);
      default -> throw new KeymineException(error.getEnum("code", ErrorCode.INTERNAL), message);
    };
  }
}
