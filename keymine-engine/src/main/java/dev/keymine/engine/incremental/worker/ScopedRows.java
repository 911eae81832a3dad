package dev.keymine.engine.incremental.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.Chunk;
import dev.keymine.engine.incremental.protocol.KeyFilter;
import dev.keymine.engine.incremental.protocol.NewRowScope;
import dev.keymine.kernel.record.ShuffleKey;
import java.util.List;
import java.util.stream.Stream;

/** Applies a {@link NewRowScope} to the input of a wide or narrow shuffle. */
public final class ScopedRows {
  private ScopedRows() {}

  /**
   * Returns those rows of the {@code chunks} of whole parts that are in {@code scope} under {@code
   * key}.
   */
  public static List<Chunk> selectRows(
      List<Chunk> chunks, ShuffleKey key, NewRowScope scope, Compute compute) {
    FlaggedChunk[] views =
        FlaggedChunk.flagChunks(chunks, scope.newRows()).toArray(FlaggedChunk[]::new);
    KeyFilter filter = scope.keyFilter();
    if (filter != null) {
      ChunkScan.scanChunks(
          compute, chunks, (buffers, i) -> views[i] = views[i].filterOldRows(key, filter, buffers));
    }
    return Stream.of(views).filter(view -> view.rowCount > 0).map(FlaggedChunk::toChunk).toList();
  }
}
