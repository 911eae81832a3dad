package dev.keymine.engine.checkpoint;

import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** An entry whose content is encoded only for a holder that lacks it. */
public record LazyEntry(long entryId, Supplier<byte[]> content) {
  /** The id is random, since a backup that is restored repeats the epochs of its jobs. */
  public LazyEntry(Supplier<byte[]> content) {
    this(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), content);
  }
}
