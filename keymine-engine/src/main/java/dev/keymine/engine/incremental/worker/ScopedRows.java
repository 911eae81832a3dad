package dev.keymine.engine.incremental.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.incremental.protocol.KeyFilter;
import dev.keymine.engine.incremental.protocol.NewRowScope;
import dev.keymine.engine.incremental.protocol.NewRows;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.kernel.record.ShuffleKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Applies a {@link NewRowScope} to the input of a wide or narrow shuffle. */
public final class ScopedRows {
  static final ShuffleKey SPREADING_KEY =
      new ShuffleKey(new int[] {NewRows.ID_COLUMN}, new int[] {Long.SIZE}, Long.SIZE, 1);

  private ScopedRows() {}

  /**
   * Returns those rows of the {@code chunks} of whole parts that are in {@code scope} under {@code
   * key}.
   */
  public static List<Chunk> selectRows(
      List<Chunk> chunks, ShuffleKey key, NewRowScope scope, Compute compute) {
    return toChunks(createViews(chunks, key, scope, compute).stream());
  }

  /**
   * Returns the old rows of {@code scope}, and a copy of its new rows for each range of {@code
   * request}, to be routed by {@link #SPREADING_KEY}.
   */
  static List<Chunk> spreadRows(
      List<Chunk> chunks, PackRows request, NewRowScope scope, Compute compute) {
    List<FlaggedChunk> spread = new ArrayList<>();
    Collection<Long> rowIds = findRangeRowIds(request);
    for (FlaggedChunk view :
        createViews(chunks, request.streams().getFirst().key(), scope, compute)) {
      spread.add(view.selectOldRows());
      if (!view.newRows.isEmpty()) {
        rowIds.forEach(rowId -> spread.add(view.selectNewRows(rowId)));
      }
    }
    return toChunks(spread.stream());
  }

  /** Returns exactly one id for each range, since two copies of a row must not meet. */
  private static Collection<Long> findRangeRowIds(PackRows request) {
    short[] rangeByBucket = request.rangeByBucket();
    Map<Short, Long> rowIdsByRange = new HashMap<>();
    for (long rowId = 0; rowIdsByRange.size() < request.rangeCount(); rowId++) {
      short range = rangeByBucket[SPREADING_KEY.getBucket(rowId, rangeByBucket.length)];
      if (range >= 0) {
        rowIdsByRange.put(range, rowId);
      }
    }
    return rowIdsByRange.values();
  }

  private static List<Chunk> toChunks(Stream<FlaggedChunk> views) {
    return views.filter(view -> view.rowCount > 0).map(FlaggedChunk::toChunk).toList();
  }

  private static List<FlaggedChunk> createViews(
      List<Chunk> chunks, ShuffleKey key, NewRowScope scope, Compute compute) {
    FlaggedChunk[] views =
        FlaggedChunk.flagChunks(chunks, scope.newRows()).toArray(FlaggedChunk[]::new);
    KeyFilter filter = scope.keyFilter();
    if (filter != null) {
      ChunkScan.scanChunks(
          compute, chunks, (buffers, i) -> views[i] = views[i].filterOldRows(key, filter, buffers));
    }
    return List.of(views);
  }
}
