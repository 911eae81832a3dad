package dev.keymine.benchmark;

import dev.keymine.kernel.region.RoundTask;
import dev.keymine.lattice.PackedSets;
import java.util.Arrays;

/**
 * Some partitions that one round of a job has finished.
 *
 * @param task without its agree sets
 * @param knownSets the task's agree sets
 * @param expectedSets what the scalar kernel of the recording build found in {@code partitions}
 */
record RecordedRound(
    RoundTask task, PackedSets knownSets, long[][] partitions, PackedSets expectedSets) {
  static long countRows(RoundTask task, long[] partition) {
    return (partition.length - 1L) / task.layout().getWordCount();
  }

  long countRows() {
    return Arrays.stream(partitions).mapToLong(partition -> countRows(task, partition)).sum();
  }
}
