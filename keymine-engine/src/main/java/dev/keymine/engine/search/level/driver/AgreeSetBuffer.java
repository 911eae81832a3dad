package dev.keymine.engine.search.level.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.kernel.level.CandidateResult;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Adds agree sets to the cover in large batches, since slots wait for its compactions. */
final class AgreeSetBuffer {
  private static final int MAX_SET_COUNT = 1 << 20;

  private final SearchState state;
  private final Queue<long[][]> batches = new ConcurrentLinkedQueue<>();
  private final Semaphore flushPermit = new Semaphore(1);
  private final AtomicLong setCount = new AtomicLong();

  AgreeSetBuffer(SearchState state) {
    this.state = state;
  }

  /** Takes over the agree sets of {@code reply}, and records their rows. Thread-safe. */
  void addReply(CandidateResult reply) {
    state.recordWitnesses(reply.witnesses());
    addSets(reply.reports());
  }

  /** Takes over the word-major {@code agreeSets}. Thread-safe. */
  void addSets(long[][] agreeSets) {
    if (queueBatch(agreeSets) > Math.min(MAX_SET_COUNT, state.getBatchSize())) {
      flushSets();
    }
  }

  /**
   * Returns once the cover has all sets that were added before this call. After a failure this
   * buffer has them again, because a retry repeats only the current task.
   */
  void flushSets() {
    Futures.runWithPermits(flushPermit, 1, this::addQueuedSets);
  }

  private void addQueuedSets() {
    List<long[][]> taken = new ArrayList<>();
    try {
      for (long[][] batch = batches.poll(); batch != null; batch = batches.poll()) {
        taken.add(batch);
        setCount.addAndGet(-batch[0].length);
      }
      state.addAgreeSets(
          SetList.concatenate(
              state.universe.words().length, taken.stream().map(SetList::new).toList()));
    } catch (RuntimeException e) {
      taken.forEach(this::queueBatch);
      throw e;
    }
  }

  /** Returns the number of queued sets. */
  private long queueBatch(long[][] agreeSets) {
    batches.add(agreeSets);
    return setCount.addAndGet(agreeSets[0].length);
  }
}
