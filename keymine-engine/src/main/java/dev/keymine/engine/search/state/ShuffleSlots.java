package dev.keymine.engine.search.state;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.EncodingReplacedException;
import dev.keymine.engine.shuffle.driver.Shuffler;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Runs steps of the search concurrently. */
public final class ShuffleSlots {
  private ShuffleSlots() {}

  /** Applies {@code step} to each of {@code inputs}, on one of {@code slots} that is idle. */
  public static <T, R> List<R> mapOnSlots(
      List<Shuffler> slots, List<T> inputs, BiFunction<Shuffler, T, R> step) {
    Queue<Shuffler> idleSlots = new ConcurrentLinkedQueue<>(slots);
    return mapConcurrently(
        inputs,
        slots.size(),
        input -> {
          Shuffler slot = idleSlots.remove();
          try {
            return step.apply(slot, input);
          } finally {
            idleSlots.add(slot);
          }
        });
  }

  /**
   * As {@link Futures#mapConcurrently}, but the exceptions that steer the search keep their type.
   */
  public static <T, R> List<R> mapConcurrently(
      List<T> inputs, int concurrency, Function<T, R> function) {
    try {
      return Futures.mapConcurrently(inputs, concurrency, function);
    } catch (KeymineException e) {
      throw switch (e.getCause()) {
        case EncodingReplacedException replaced -> replaced;
        case ResultTooLargeException tooLarge -> tooLarge;
        case null, default -> e;
      };
    }
  }
}
