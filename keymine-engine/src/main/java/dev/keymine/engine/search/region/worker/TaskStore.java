package dev.keymine.engine.search.region.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Memory;
import dev.keymine.engine.runtime.JobRegistry;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.region.protocol.StoreTask;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.lattice.PackedSets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Forwards {@link StoreTask} requests, and keeps the newest task of each job, slot and stream. */
final class TaskStore {
  private final WorkerContext context;

  private static final class StoredTask implements JobRegistry.Resource {
    private final MemoryAccount memory;

    @GuardedBy("this")
    private @Nullable StoreTask newest;

    /** By index, the fragments of the newest task that have arrived. */
    @GuardedBy("this")
    private final Map<Integer, PackedSets> fragments = new TreeMap<>();

    @GuardedBy("this")
    private boolean released;

    StoredTask(Memory memory) {
      this.memory = new MemoryAccount(memory);
    }

    synchronized void offerTask(StoreTask request) {
      if (released || (newest != null && request.taskId() < newest.taskId())) {
        return;
      }
      if (newest == null || request.taskId() > newest.taskId()) {
        removeFragments();
        newest = request;
      }
      if (!fragments.containsKey(request.fragmentIndex())) {
        memory.reserve(request.sets().countBytes());
        fragments.put(request.fragmentIndex(), request.sets());
      }
    }

    /** The budget of the round covers the unpacked sets. */
    RoundTask unpackTask(long taskId, Compute compute) {
      RoundTask task;
      PackedSets sets;
      synchronized (this) {
        if (newest == null
            || newest.taskId() != taskId
            || fragments.size() < newest.fragmentCount()) {
          throw new KeymineException(
              ErrorCode.STATE_LOST, "This worker has no task with taskId=" + taskId);
        }
        task = newest.task();
        sets = PackedSets.concatenate(newest.sets().wordCount(), List.copyOf(fragments.values()));
      }
      return task.withAgreeSets(sets.unpackSets(compute));
    }

    @Override
    public synchronized void release() {
      released = true;
      removeFragments();
    }

    @GuardedBy("this")
    private void removeFragments() {
      fragments.clear();
      memory.release(memory.getReservedBytes());
    }
  }

  TaskStore(WorkerContext context) {
    this.context = context;
  }

  void storeTask(StoreTask request) {
    context
        .jobs()
        .getOrCreate(
            request.tag(),
            createKey(request.slotIndex(), request.streamIndex()),
            StoredTask.class,
            () -> new StoredTask(context.getMemory(request.tag())))
        .offerTask(request);
    Futures.runForEach(request.listSubtrees(), request.fanout(), this::forwardTask);
  }

  /** Returns the task that {@code request} holds or names, or throws {@code STATE_LOST}. */
  RoundTask getTask(ValidateRows request) {
    return request.task() != null
        ? request.task()
        : context
            .jobs()
            .get(
                request.tag(),
                createKey(request.slotIndex(), request.input().streamIndex()),
                StoredTask.class)
            .unpackTask(request.taskId(), context.getCompute(request.tag()));
  }

  private void forwardTask(StoreTask subtree) {
    String workerId = subtree.workerIds().getFirst();
    try {
      context.transport().call(workerId, subtree);
    } catch (KeymineException e) {
      throw e.attributeToPeer(workerId);
    }
  }

  private static String createKey(int slotIndex, int streamIndex) {
    return "task of slot " + slotIndex + " and stream " + streamIndex;
  }
}
