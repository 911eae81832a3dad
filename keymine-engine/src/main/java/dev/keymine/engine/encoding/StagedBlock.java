package dev.keymine.engine.encoding;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One column of a run of rows, in a lossless form that does not depend on other shards.
 *
 * @param head bit-packed indexes, or lengths in form {@code RAW}
 * @param body bit-packed numbers, or bytes in form {@code RAW}; null in form {@code VALUES}
 */
record StagedBlock(
    ColumnSummary.Form form,
    int rowCount,
    int valueBytes,
    BlockStore.Block head,
    BlockStore.@Nullable Block body) {
  byte[] readBody(BlockStore store) {
    return store.read(Objects.requireNonNull(body));
  }
}
