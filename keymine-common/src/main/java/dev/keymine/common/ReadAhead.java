package dev.keymine.common;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Hands out consecutive requests in order, with up to {@code windowSize} in flight. For one thread.
 */
public final class ReadAhead<R> {
  private final long requestCount;
  private final int windowSize;
  private final LongFunction<CompletableFuture<R>> startRequest;
  private final Deque<CompletableFuture<R>> requests = new ArrayDeque<>();
  private long startedCount;

  /** {@code startRequest} gets the indexes below {@code requestCount}. */
  public ReadAhead(
      long requestCount, int windowSize, LongFunction<CompletableFuture<R>> startRequest) {
    this.requestCount = requestCount;
    this.windowSize = windowSize;
    this.startRequest = startRequest;
  }

  public boolean hasNext() {
    return startedCount < requestCount || !requests.isEmpty();
  }

  public CompletableFuture<R> takeNext() {
    while (startedCount < requestCount && requests.size() < windowSize) {
      requests.addLast(startRequest.apply(startedCount++));
    }
    return requests.removeFirst();
  }
}
