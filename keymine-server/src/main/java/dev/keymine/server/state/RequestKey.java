package dev.keymine.server.state;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Identifies the client's request that this thread serves, and is equal for all its attempts. */
public final class RequestKey {
  private static final ScopedValue<Optional<String>> CURRENT = ScopedValue.newInstance();

  private RequestKey() {}

  public static @Nullable String findCurrent() {
    return CURRENT.orElse(Optional.empty()).orElse(null);
  }

  /** Calls {@code operation} with {@code key} as the current one, or with none if that is null. */
  public static <T, X extends Throwable> T callWithKey(
      @Nullable String key, ScopedValue.CallableOp<T, X> operation) throws X {
    return ScopedValue.where(CURRENT, Optional.ofNullable(key)).call(operation);
  }
}
