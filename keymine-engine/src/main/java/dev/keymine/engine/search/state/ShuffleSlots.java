package dev.keymine.engine.search.state;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.EncodingReplacedException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs steps of the search concurrently. */
public final class ShuffleSlots {
  private ShuffleSlots() {}

  /**
   * As {@link Futures#mapConcurrently}, but the exceptions that steer the search keep their type.
   */
  public static <T, R> List<R> mapConcurrently(
      List<T> inputs, int concurrency, Function<T, R> function) {
    return awaitResult(() -> Futures.mapConcurrently(inputs, concurrency, function));
  }

  /** Runs {@code wait} for other threads, and unwraps their exceptions that steer the search. */
  public static <T> T awaitResult(Supplier<T> wait) {
    try {
      return wait.get();
    } catch (KeymineException e) {
      throw switch (e.getCause()) {
        case EncodingReplacedException replaced -> replaced;
        case ResultTooLargeException tooLarge -> tooLarge;
        case null, default -> e;
      };
    }
  }
}
