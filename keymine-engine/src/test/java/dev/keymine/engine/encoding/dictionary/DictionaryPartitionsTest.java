package dev.keymine.engine.encoding.dictionary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.BufferLimiter;
import dev.keymine.common.Compute;
import dev.keymine.common.ComputePool;
import dev.keymine.common.Futures;
import dev.keymine.engine.encoding.protocol.ColumnPlan.LookupMode;
import dev.keymine.engine.encoding.protocol.DictionaryPass;
import dev.keymine.engine.encoding.values.LookupBuffers;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.Words;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DictionaryPartitionsTest {
  private static final int SHARD_COUNT = 200;
  private static final long MEMORY_BYTES = 64 << 20;

  private final ComputePool pool = new ComputePool(2);
  private final AtomicInteger computeTaskCount = new AtomicInteger();
  private final DictionaryPartitions partitions = createPartitions();

  /** A call of {@code addValues} on its own thread. */
  private record Lookup(Thread thread, CompletableFuture<Integer> index) {}

  @AfterEach
  void closePool() {
    pool.close();
  }

  @Test
  void waitingLookupsShareComputeTasks() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    List<Lookup> lookups = new ArrayList<>(List.of(startBlockedLookup(0, release)));
    for (int value = 1; value < SHARD_COUNT; value++) {
      lookups.add(startLookup(value, () -> {}));
    }
    release.complete(null);

    for (int value = 0; value < SHARD_COUNT; value++) {
      assertThat(lookups.get(value).index.join()).isEqualTo(value + 1);
    }
    assertThat(computeTaskCount.get()).isLessThan(SHARD_COUNT / 2);
  }

  @Test
  void failedOrCancelledLookupDoesNotAffectOthers() {
    CompletableFuture<Void> release = new CompletableFuture<>();
    Lookup first = startBlockedLookup(0, release);
    Lookup failed =
        startLookup(
            1,
            () -> {
              throw new IllegalStateException("Injected failure");
            });
    Lookup cancelled = startLookup(2, () -> {});
    Lookup last = startLookup(3, () -> {});
    cancelled.thread.interrupt();
    assertThatThrownBy(cancelled.index::join).hasRootCauseInstanceOf(InterruptedException.class);
    release.complete(null);

    assertThatThrownBy(failed.index::join).hasRootCauseMessage("Injected failure");
    assertThat(List.of(first.index.join(), last.index.join())).containsExactly(1, 2);
  }

  private Lookup startBlockedLookup(int value, CompletableFuture<Void> release) {
    CompletableFuture<Void> started = new CompletableFuture<>();
    Lookup lookup =
        startLookup(
            value,
            () -> {
              started.complete(null);
              release.join();
            });
    started.join();
    return lookup;
  }

  /** Returns once the lookup waits for its turn or for its task. */
  private Lookup startLookup(int value, Runnable beforeLoad) {
    CompletableFuture<Integer> index = new CompletableFuture<>();
    Thread thread =
        Thread.startVirtualThread(
            () -> Futures.completeWith(index, () -> addValue(value, beforeLoad)));
    while (thread.getState() != Thread.State.WAITING) {
      Thread.yield();
    }
    return new Lookup(thread, index);
  }

  private int addValue(int value, Runnable beforeLoad) {
    return partitions.addValues(
        0,
        null,
        LookupMode.RESOLVE,
        1,
        buffers -> {
          beforeLoad.run();
          byte[] padded = new byte[1 + Words.PADDING_BYTES];
          padded[0] = (byte) value;
          buffers.values.append(padded, 0, 1);
        },
        (indexes, _) -> indexes[0]);
  }

  private DictionaryPartitions createPartitions() {
    Compute share = pool.getShare("analyst", 1, /* guaranteed= */ false);
    Compute countingCompute =
        new Compute() {
          @Override
          public TaskGroup createGroup() {
            computeTaskCount.incrementAndGet();
            return share.createGroup();
          }

          @Override
          public int getThreadCount() {
            return share.getThreadCount();
          }
        };
    MemoryPool memory = new MemoryPool(MEMORY_BYTES);
    return new DictionaryPartitions(
        /* run= */ null,
        new DictionaryPass(0, 0, 1, 1, SHARD_COUNT, SHARD_COUNT, MEMORY_BYTES, new byte[0]),
        ValueHasher.withBits(Long.SIZE),
        new LookupBuffers.Pool(
            countingCompute, MEMORY_BYTES, new BufferLimiter(memory, MEMORY_BYTES)),
        new MemoryAccount(memory),
        /* saved= */ null);
  }
}
