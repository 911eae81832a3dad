package dev.keymine.engine.encoding.dictionary;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.protocol.ColumnPlan;
import dev.keymine.engine.encoding.protocol.DictionaryPass;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.SavedDictionary;
import dev.keymine.engine.encoding.values.LookupBuffers;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.runtime.MemoryAccount;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The partitions of one dictionary pass that this worker owns. Thread-safe. */
public final class DictionaryPartitions {
  private final String snapshotId;
  private final DictionaryPass pass;
  private final ValueHasher hasher;
  private final LookupBuffers.Pool bufferPool;
  private final MemoryAccount memory;
  private final SavedDictionaries saved;

  @GuardedBy("this")
  private final Map<Integer, Partition> partitions = new HashMap<>();

  @GuardedBy("this")
  private boolean closed;

  /** Guarded by itself. */
  private final class Partition {
    /** Requests wait here, so that no compute thread waits for the lock. */
    final Semaphore admission = new Semaphore(1, true);

    final DictionaryTable table = new DictionaryTable(memory::reserve);

    /** The size of the saved partition once it is loaded, and otherwise -1. */
    int savedSize = -1;
  }

  DictionaryPartitions(
      String snapshotId,
      DictionaryPass pass,
      ValueHasher hasher,
      LookupBuffers.Pool bufferPool,
      MemoryAccount memory,
      SavedDictionaries saved) {
    this.snapshotId = snapshotId;
    this.pass = pass;
    this.hasher = hasher;
    this.bufferPool = bufferPool;
    this.memory = memory;
    this.saved = saved;
  }

  /**
   * In one compute task, adds the values of {@code loadValues} to a partition, and passes their
   * indexes to {@code createResult}. With a {@code savedRunId} it is the saved partition, and a
   * value that it lacks is an error.
   */
  public <T> T addValues(
      int partitionIndex,
      @Nullable String savedRunId,
      Consumer<LookupBuffers> loadValues,
      BiFunction<int[], LookupBuffers, T> createResult) {
    Partition partition = getPartition(partitionIndex);
    Function<LookupBuffers, T> task =
        buffers -> {
          synchronized (partition) {
            if (savedRunId != null && partition.savedSize < 0) {
              buffers.values.appendAll(readSavedPartition(savedRunId, partitionIndex).values());
              partition.savedSize = addToTable(partition, buffers).length;
              buffers.values.clear();
            }
            loadValues.accept(buffers);
            int[] indexes = addToTable(partition, buffers);
            if (savedRunId != null && partition.table.getSize() != partition.savedSize) {
              saved.dropSnapshot(snapshotId);
              throw new KeymineException(
                  ErrorCode.STATE_LOST,
                  "Saved partitionIndex=%d of %s lacks a value".formatted(partitionIndex, pass));
            }
            return createResult.apply(indexes, buffers);
          }
        };
    return Futures.callWithPermits(
        partition.admission,
        1,
        () -> MemoryAccount.retryWhileExhausted(() -> bufferPool.callOnComputeThread(task)));
  }

  private int[] addToTable(Partition partition, LookupBuffers buffers) {
    partition.table.allocateOnce(pass.expectedEntryCount(), pass.expectedValueBytes());
    return partition.table.addAll(buffers.values, buffers.hashValues(hasher));
  }

  private synchronized Partition getPartition(int partitionIndex) {
    if (closed) {
      throw new KeymineException(ErrorCode.STATE_LOST, "Dictionary " + pass + " is closed");
    }
    return partitions.computeIfAbsent(partitionIndex, _ -> new Partition());
  }

  /** Saves the partitions under the version of {@code plan} and closes, unless closed already. */
  void saveAndClose(ColumnPlan.PassPlan plan, int[] partitionIndexes) {
    Map<Integer, Partition> finished;
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      finished = Map.copyOf(partitions);
    }
    try {
      saved.saveDictionary(
          snapshotId,
          new SavedDictionary(plan.header().version(), pass, partitionIndexes),
          partitionIndex -> {
            String savedRunId = plan.findSavedRunId(partitionIndex);
            return savedRunId != null
                ? readSavedPartition(savedRunId, partitionIndex)
                : bufferPool.callOnComputeThread(
                    buffers -> packPartition(finished.get(partitionIndex), buffers));
          });
    } finally {
      close();
    }
  }

  private static SavedDictionaries.Partition packPartition(
      @Nullable Partition partition, LookupBuffers buffers) {
    if (partition != null) {
      synchronized (partition) {
        partition.table.copyValues(buffers.values);
      }
    }
    return new SavedDictionaries.Partition(buffers.packValues(), new long[0]);
  }

  private SavedDictionaries.Partition readSavedPartition(String runId, int partitionIndex) {
    return saved.readPartition(
        new ColumnVersion(pass.columnIndex(), runId), pass.passIndex(), partitionIndex);
  }

  synchronized void close() {
    closed = true;
    partitions.clear();
    memory.close();
  }
}
