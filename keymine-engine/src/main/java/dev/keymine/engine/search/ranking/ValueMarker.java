package dev.keymine.engine.search.ranking;

import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.shuffle.worker.RowSelection;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.rpc.RequestRouter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;

/** The worker's side of {@link BitmapCounter}. */
public record ValueMarker(WorkerContext context, ShuffleOperators shuffles) {
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  /** The buffers of one thread, and its counts by key. */
  private record Scanner(RowSelection rows, long[] keys, boolean[] hasNull, long[] nullRowCounts) {}

  public void registerHandlers(RequestRouter router) {
    router.register(MarkValues.class, this::markValues);
  }

  private MarkValues.Receipt markValues(MarkValues request) {
    List<Chunk> chunks =
        shuffles.listChunks(request.tag(), request.encodingId(), request.shardIndexes());
    int keyCount = request.keys().size();
    long[][] bitmaps = new long[keyCount][];
    Arrays.setAll(bitmaps, i -> new long[MarkValues.countWords(request.keys().get(i).bits())]);
    int capacity = chunks.stream().mapToInt(Chunk::getRowCount).max().orElse(0);
    List<Scanner> scanners =
        context
            .getCompute(request.tag())
            .runWithStates(
                chunks.size() * keyCount,
                () ->
                    new Scanner(
                        new RowSelection(chunks),
                        new long[capacity],
                        new boolean[capacity],
                        new long[keyCount]),
                (scanner, task) -> {
                  int key = task % keyCount;
                  scanner.rows.selectAll(chunks.get(task / keyCount));
                  request
                      .keys()
                      .get(key)
                      .computeKeys(
                          scanner.rows,
                          scanner.keys,
                          request.nullsDistinct() ? scanner.hasNull : null);
                  scanner.nullRowCounts[key] +=
                      markKeys(
                          scanner.keys, scanner.hasNull, scanner.rows.getRowCount(), bitmaps[key]);
                });
    long[] nullRowCounts = new long[keyCount];
    Arrays.setAll(
        nullRowCounts, key -> scanners.stream().mapToLong(each -> each.nullRowCounts[key]).sum());
    return new MarkValues.Receipt(Chunk.countRows(chunks), bitmaps, nullRowCounts);
  }

  /** Clears {@code hasNull}, and returns the rows for which it was set. */
  private static int markKeys(long[] keys, boolean[] hasNull, int rowCount, long[] bitmap) {
    int nullRowCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int word = (int) (keys[row] >>> 6);
      if (hasNull[row]) {
        hasNull[row] = false;
        nullRowCount++;
      } else if ((bitmap[word] & 1L << keys[row]) == 0) {
        // Bits are only set, so a stale read merely repeats this.
        var _ = (long) WORDS.getAndBitwiseOr(bitmap, word, 1L << keys[row]);
      }
    }
    return nullRowCount;
  }
}
