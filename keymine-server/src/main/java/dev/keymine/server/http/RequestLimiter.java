package dev.keymine.server.http;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpStatus;

/** Bounds the requests that one user has in progress, so that no user occupies every thread. */
final class RequestLimiter {
  private final ConcurrentHashMap<String, Semaphore> permitsByUser = new ConcurrentHashMap<>();
  private final int limit;
  private final Duration timeout;
  private final String requestKind;

  RequestLimiter(int limit, String requestKind) {
    this(limit, requestKind, Duration.ZERO);
  }

  /** Creates a limiter whose callers wait up to {@code timeout} for a permit. */
  RequestLimiter(int limit, String requestKind, Duration timeout) {
    this.timeout = timeout;
    this.limit = limit;
    this.requestKind = requestKind;
  }

  /** Runs {@code action}, or refuses it if the caller stays at the limit for the timeout. */
  void execute(Route.Action action, Exchange exchange) throws IOException {
    String userName = exchange.getCaller().name();
    Semaphore permits = permitsByUser.computeIfAbsent(userName, _ -> new Semaphore(limit, true));
    if (!acquirePermit(permits)) {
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

  /** Returns how many requests of {@code userName} are in progress. */
  int countRequests(String userName) {
    Semaphore permits = permitsByUser.get(userName);
    return permits == null ? 0 : limit - permits.availablePermits();
  }

  private boolean acquirePermit(Semaphore permits) {
    try {
      return permits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(interrupt);
    }
  }
}
