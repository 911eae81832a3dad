package dev.keymine.rpc.socket;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Flow control: bounds the request bytes that one flow has unanswered at one peer. That bounds the
 * sender's queue and the receiver's heap, and the receiver never has to stop reading heartbeats.
 */
final class SendWindows {
  static final int WINDOW_BYTES = 16 << 20;

  /**
   * The most that one request counts. A few large requests whose handlers wait for later requests
   * therefore cannot close the window on them.
   */
  static final int MAX_CHARGE_BYTES = 1 << 20;

  private final Map<List<String>, Window> windows = new ConcurrentHashMap<>();

  private record Window(Semaphore freeBytes, int userCount) {}

  /** Waits for room for a request, and returns the action that gives it back. */
  Runnable acquireBytes(String nodeId, String flowId, long byteCount) throws InterruptedException {
    List<String> key = List.of(nodeId, flowId);
    int charge = (int) Math.min(byteCount, MAX_CHARGE_BYTES);
    Semaphore freeBytes = Objects.requireNonNull(changeUserCount(key, 1)).freeBytes();
    try {
      freeBytes.acquire(charge);
    } catch (InterruptedException e) {
      changeUserCount(key, -1);
      throw e;
    }
    return () -> {
      freeBytes.release(charge);
      changeUserCount(key, -1);
    };
  }

  private @Nullable Window changeUserCount(List<String> key, int change) {
    return windows.compute(
        key,
        (_, window) -> {
          if (window == null) {
            return new Window(new Semaphore(WINDOW_BYTES, true), change);
          }
          int userCount = window.userCount() + change;
          return userCount == 0 ? null : new Window(window.freeBytes(), userCount);
        });
  }
}
