package dev.keymine.server.http;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.Identifiers;
import dev.keymine.server.service.ClusterService;
import dev.keymine.server.state.RequestKey;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.function.Supplier;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/**
 * An attempt of a request whose attempts together make its change at most once. The replicated
 * state records {@code requestKey} with that change.
 */
record IdempotentRequest(ClusterService service, Route route, String requestKey)
    implements Route.Action {
  private static final String KEY_HEADER = "Idempotency-Key";

  /** 128 bits. */
  private static final int KEY_LENGTH = 32;

  /** Returns null if {@code request} has no key, or its route needs none. */
  static @Nullable IdempotentRequest find(
      ClusterService service, Route route, Request request, Supplier<String> getToken) {
    String clientKey = request.getHeaders().get(KEY_HEADER);
    if (clientKey == null || route.replay() == null) {
      return null;
    }
    if (clientKey.isEmpty()) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, KEY_HEADER + " is empty");
    }
    // With the token, so that nobody can block or observe the request of another user.
    String identity =
        String.join(
            "\n", getToken.get(), route.method(), request.getHttpURI().getPathQuery(), clientKey);
    String digest = Identifiers.computeDigest(identity.getBytes(StandardCharsets.UTF_8));
    return new IdempotentRequest(service, route, digest.substring(0, KEY_LENGTH));
  }

  @Override
  public void execute(Exchange exchange) throws IOException {
    if (tryReplay(exchange)) {
      return;
    }
    try {
      RequestKey.callWithKey(
          requestKey,
          () -> {
            route.action().execute(exchange);
            return true;
          });
    } catch (KeymineException failure) {
      // An earlier attempt may have been committed meanwhile, and have caused the refusal.
      if (!tryReplay(exchange)) {
        throw failure;
      }
    }
  }

  /** Sends the response, and returns true, if the change has been made. */
  boolean tryReplay(Exchange exchange) throws IOException {
    String reply = service.findReply(requestKey);
    if (reply == null) {
      return false;
    }
    // Most clients read no response until they have sent the whole request. A user whose token has
    // ended could prolong that, and has no large body to repeat.
    InputStream body =
        exchange.user() == null ? InputStream.nullInputStream() : exchange.openFile();
    Objects.requireNonNull(route.replay()).sendResponse(exchange, reply);
    body.transferTo(OutputStream.nullOutputStream());
    return true;
  }
}
