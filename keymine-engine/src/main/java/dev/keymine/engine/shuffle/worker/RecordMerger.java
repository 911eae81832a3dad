package dev.keymine.engine.shuffle.worker;

import dev.keymine.engine.shuffle.protocol.StreamPlan;
import org.jspecify.annotations.Nullable;

/** Removes repeated records before they are sent. An instance belongs to one thread at a time. */
interface RecordMerger {
  /** Removes repeats from a range of word-major records, and returns the new end of the range. */
  int removeRepeats(long[][] words, short[] reducers, int start, int end);

  static @Nullable RecordMerger create(StreamPlan stream) {
    if (stream.layout().hasRowCount()) {
      return new RowCountMerger();
    }
    return stream.mergeSlotCount() == 0 ? null : new MergeCache(stream);
  }
}
