package dev.keymine.engine.incremental.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.shuffle.worker.RowSelection;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** Visits chunks in parallel, with one set of buffers for each thread. */
final class ChunkScan {
  /** A compute task of this many rows takes a few milliseconds. */
  private static final int TASK_ROW_COUNT = 1 << 16;

  private ChunkScan() {}

  /** Calls {@code visit} with a thread's buffers and each index of {@code chunks}. */
  static void scanChunks(Compute compute, List<Chunk> chunks, ObjIntConsumer<RowSelection> visit) {
    int taskCount =
        (int)
            Math.min(
                chunks.size(), Chunk.countRows(chunks) / TASK_ROW_COUNT + compute.getThreadCount());
    compute.runWithStates(
        taskCount,
        () -> new RowSelection(chunks),
        (buffers, task) -> {
          int end = (int) ((task + 1L) * chunks.size() / taskCount);
          for (int i = (int) ((long) task * chunks.size() / taskCount); i < end; i++) {
            visit.accept(buffers, i);
          }
        });
  }
}
