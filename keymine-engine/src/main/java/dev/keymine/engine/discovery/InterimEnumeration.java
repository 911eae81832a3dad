package dev.keymine.engine.discovery;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.discovery.knowledge.SearchState;
import dev.keymine.engine.driver.ClusterSession;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Enumerates the low levels beside a long enumeration of all levels, so that a job that is stopped
 * keeps them. A few hundred rows give their whole cover at once, and may have billions of items.
 */
final class InterimEnumeration implements AutoCloseable {
  /** Most enumerations end sooner, and so pay nothing. */
  private static final Duration DELAY = Duration.ofSeconds(3);

  private static final int MAX_LEVEL = 6;

  /** No level follows one with more keys or dependencies. */
  private static final long MAX_ITEM_COUNT = 100_000;

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /**
   * Passes levels between {@code stored} and {@code lastLevel} to {@code listener}, until closed.
   * The compacted cover must not change.
   */
  InterimEnumeration(
      ClusterSession session,
      SearchState state,
      StoredLevels stored,
      int lastLevel,
      Consumer<StoredLevels> listener) {
    executor.execute(() -> {
      try {
        Futures.sleep(DELAY);
        StoredLevels levels = stored;
        // A second copy of a large cover would not fit the workers.
        while (state.canUnpackCover()
            && levels.level() < Math.min(MAX_LEVEL, lastLevel - 1)
            && Math.max(levels.counts().keyCount(), levels.counts().dependencyCount())
                <= MAX_ITEM_COUNT) {
          levels = StoredLevels.enumerateItems(session, state, levels.level() + 1);
          listener.accept(levels);
        }
      } catch (KeymineException e) {
        session.log.logDetail(() -> "the interim enumeration ends with " + e.getCode());
      }
    });
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
