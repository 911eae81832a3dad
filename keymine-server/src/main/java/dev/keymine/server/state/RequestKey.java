package dev.keymine.server.state;

import org.jspecify.annotations.Nullable;

/** Identifies the client's request that this thread serves, and is equal for all its attempts. */
public final class RequestKey {
  private static final ScopedValue<String> CURRENT = ScopedValue.newInstance();

  private RequestKey() {}

  public static @Nullable String findCurrent() {
    return CURRENT.isBound() ? CURRENT.get() : null;
  }

  /** Calls {@code operation} with {@code key} as the current one, unless that is null. */
  public static <T, X extends Throwable> T callWithKey(
      @Nullable String key, ScopedValue.CallableOp<T, X> operation) throws X {
    return key == null ? operation.call() : ScopedValue.where(CURRENT, key).call(operation);
  }
}
