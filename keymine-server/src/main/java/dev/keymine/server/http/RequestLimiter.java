package dev.keymine.server.http;

import dev.keymine.common.ErrorCode;
import java.io.IOException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.eclipse.jetty.http.HttpStatus;

/** Bounds the requests that one user has in progress, so that no user occupies every thread. */
final class RequestLimiter {
  private final ConcurrentHashMap<String, Semaphore> permitsByUser = new ConcurrentHashMap<>();
  private final int limit;
  private final String requestKind;

  RequestLimiter(int limit, String requestKind) {
    this.limit = limit;
    this.requestKind = requestKind;
  }

  /** Runs {@code action}, or refuses it at once if the caller is at the limit. */
  void execute(Route.Action action, Exchange exchange) throws IOException {
    String userName = exchange.getCaller().name();
    Semaphore permits = permitsByUser.computeIfAbsent(userName, _ -> new Semaphore(limit));
    if (!permits.tryAcquire()) {
      throw new HttpException(
          HttpStatus.TOO_MANY_REQUESTS_429,
          ErrorCode.UNAVAILABLE,
          "User '%s' is at the limit of %d concurrent %s".formatted(userName, limit, requestKind));
    }
    try {
      action.execute(exchange);
    } finally {
      permits.release();
    }
  }
}
