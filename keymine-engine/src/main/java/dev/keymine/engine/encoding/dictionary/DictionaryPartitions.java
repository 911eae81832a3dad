package dev.keymine.engine.encoding.dictionary;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.SerialTaskQueue;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.protocol.ColumnPlan;
import dev.keymine.engine.encoding.protocol.ColumnPlan.LookupMode;
import dev.keymine.engine.encoding.protocol.DictionaryPass;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.values.LookupBuffers;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.runtime.MemoryAccount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The partitions of one dictionary pass that this worker owns. Thread-safe. */
public final class DictionaryPartitions {
  private final OpenRun run;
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
    /** Every shard sends a request, and none of them may block a compute thread on the lock. */
    final SerialTaskQueue requests = bufferPool.createSerialQueue();

    final DictionaryTable table = new DictionaryTable(memory::reserve);

    /** The size of the saved partition once it is loaded, and otherwise -1. */
    int savedSize = -1;

    /** Used instead of {@link #savedSize} while the partition grows. */
    final AddedValues added = new AddedValues(table, hasher);
  }

  DictionaryPartitions(
      OpenRun run,
      DictionaryPass pass,
      ValueHasher hasher,
      LookupBuffers.Pool bufferPool,
      MemoryAccount memory,
      SavedDictionaries saved) {
    this.run = run;
    this.pass = pass;
    this.hasher = hasher;
    this.bufferPool = bufferPool;
    this.memory = memory;
    this.saved = saved;
  }

  /**
   * On a compute thread, adds the values of {@code loadValues} to a partition, and passes their
   * indexes to {@code createResult}. With a {@code savedLineage} it is the saved partition.
   */
  public <T> T addValues(
      int partitionIndex,
      @Nullable String savedLineage,
      LookupMode mode,
      long valueBytes,
      Consumer<LookupBuffers> loadValues,
      BiFunction<int[], LookupBuffers, T> createResult) {
    Partition partition = getPartition(partitionIndex);
    Function<LookupBuffers, T> task =
        buffers -> {
          synchronized (partition) {
            if (mode == LookupMode.GROW && !partition.added.isMatched()) {
              partition.table.allocateOnce(0, 0);
              partition.added.matchValues(
                  readGenerations(Objects.requireNonNull(savedLineage), partitionIndex));
            }
            boolean readOnly = mode == LookupMode.RESOLVE && savedLineage != null;
            if (mode == LookupMode.RESOLVE && savedLineage != null && partition.savedSize < 0) {
              readSavedValues(savedLineage, partitionIndex, buffers);
              partition.savedSize = addToTable(partition, buffers).length;
              buffers.values.clear();
            }
            loadValues.accept(buffers);
            int[] indexes = addToTable(partition, buffers);
            if (readOnly && partition.table.getSize() != partition.savedSize) {
              saved.dropSnapshot(run.snapshotId());
              throw new KeymineException(
                  ErrorCode.STATE_LOST,
                  "Saved partitionIndex=%d of %s lacks a value".formatted(partitionIndex, pass));
            }
            if (mode == LookupMode.GROW) {
              partition.added.translateIndexes(indexes);
            }
            return createResult.apply(indexes, buffers);
          }
        };
    return MemoryAccount.retryWhileExhausted(() -> {
      try (var _ = bufferPool.admitValues(valueBytes)) {
        return partition.requests.call(() -> bufferPool.callWithBuffers(task));
      }
    });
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
          run,
          plan.header().version(),
          pass,
          partitionIndexes,
          partitionIndex ->
              bufferPool.callOnComputeThread(
                  countTableBytes(finished.get(partitionIndex)),
                  buffers ->
                      packPartition(plan, partitionIndex, finished.get(partitionIndex), buffers)));
    } finally {
      close();
    }
  }

  private static long countTableBytes(@Nullable Partition partition) {
    if (partition == null) {
      return 0;
    }
    synchronized (partition) {
      return partition.table.getEntryBytes();
    }
  }

  /** Returns the values that the parent of the plan's version, if any, does not have. */
  private SavedDictionaries.Partition packPartition(
      ColumnPlan.PassPlan plan,
      int partitionIndex,
      @Nullable Partition partition,
      LookupBuffers buffers) {
    String savedLineage = plan.findSavedLineage(partitionIndex);
    if (savedLineage != null && plan.mode() == LookupMode.RESOLVE) {
      readSavedValues(savedLineage, partitionIndex, buffers);
    } else if (partition != null) {
      synchronized (partition) {
        if (plan.mode() == LookupMode.GROW) {
          partition.added.copyNewValues(buffers.values);
        } else {
          partition.table.copyValues(_ -> true, buffers.values);
        }
      }
    }
    return new SavedDictionaries.Partition(buffers.packValues(), new long[0]);
  }

  private List<SavedDictionaries.Partition> readGenerations(String lineage, int partitionIndex) {
    return saved.readGenerations(
        new ColumnVersion(pass.columnIndex(), lineage), pass.passIndex(), partitionIndex);
  }

  private void readSavedValues(String lineage, int partitionIndex, LookupBuffers buffers) {
    List<SavedDictionaries.Partition> generations = readGenerations(lineage, partitionIndex);
    buffers.values.ensureCapacity(
        generations.stream().mapToInt(part -> part.values().count()).sum(),
        generations.stream().mapToInt(part -> part.values().data().length).sum());
    generations.forEach(part -> buffers.values.appendAll(part.values()));
  }

  synchronized void close() {
    closed = true;
    partitions.clear();
    memory.close();
  }
}
