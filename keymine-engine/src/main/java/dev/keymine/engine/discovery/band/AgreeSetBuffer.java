package dev.keymine.engine.discovery.band;

import dev.keymine.engine.discovery.knowledge.SearchState;
import dev.keymine.lattice.SetList;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Adds agree sets to the cover in large batches, since lanes wait for its compactions. */
final class AgreeSetBuffer {
  private static final int MAX_SET_COUNT = 1 << 20;

  private final SearchState state;
  private final Queue<long[][]> batches = new ConcurrentLinkedQueue<>();
  private final AtomicLong setCount = new AtomicLong();

  AgreeSetBuffer(SearchState state) {
    this.state = state;
  }

  /** Takes over the word-major {@code agreeSets}. Thread-safe. */
  void addSets(long[][] agreeSets) {
    batches.add(agreeSets);
    if (setCount.addAndGet(agreeSets[0].length) > Math.min(MAX_SET_COUNT, state.getBatchSize())) {
      flushSets();
    }
  }

  /** The cover has all sets on return, unless another thread adds or flushes any. */
  void flushSets() {
    SetList sets = new SetList(state.universe.words().length);
    for (long[][] batch = batches.poll(); batch != null; batch = batches.poll()) {
      sets.addAll(batch, batch[0].length);
    }
    setCount.addAndGet(-sets.size());
    state.addAgreeSets(sets.toArrays());
  }
}
