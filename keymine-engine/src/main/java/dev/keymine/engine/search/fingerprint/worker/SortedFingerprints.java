package dev.keymine.engine.search.fingerprint.worker;

import dev.keymine.engine.search.fingerprint.protocol.FetchFingerprints;
import dev.keymine.engine.search.fingerprint.protocol.FingerprintOutcome;
import dev.keymine.engine.search.fingerprint.protocol.FingerprintPlan;
import dev.keymine.rpc.ByteSlice;
import java.util.List;
import java.util.function.Supplier;

/**
 * One sender's distinct records of one plan, in the form in which reducers fetch them.
 *
 * @param partitions null where the sorting has stopped at an overflow, or keeps no records
 */
record SortedFingerprints(
    FingerprintPlan plan, FingerprintOutcome outcome, List<Partition> partitions) {
  /**
   * The records of one partition.
   *
   * @param prefixes the Elias-Fano list of the sorted prefixes
   * @param tails the rest of those {@code recordCount} records
   */
  record Partition(int recordCount, Supplier<ByteSlice> prefixes, Supplier<ByteSlice> tails) {}

  /** Joins {@code parts}, which have the partitions of {@code plan} in order. */
  static SortedFingerprints joinParts(
      FingerprintPlan plan, List<SortedFingerprints> parts, int conflictLimit) {
    return new SortedFingerprints(
        plan,
        ConflictCollector.mergeOutcomes(
            parts.stream().map(SortedFingerprints::outcome).toList(), conflictLimit),
        parts.stream().flatMap(part -> part.partitions.stream()).toList());
  }

  List<ByteSlice> readPartitions(FetchFingerprints request) {
    ByteSlice[] slices = new ByteSlice[request.endPartition() - request.startPartition()];
    for (int i = 0; i < slices.length; i++) {
      Partition partition = partitions.get(request.startPartition() - plan.startPartition() + i);
      slices[i] =
          request.selections().isEmpty()
              ? partition.prefixes.get()
              : selectTails(partition, request.selections().get(i));
    }
    return List.of(slices);
  }

  private ByteSlice selectTails(Partition partition, ByteSlice selection) {
    ByteSlice source = partition.tails.get();
    int count = EliasFano.getCount(selection);
    if (count == partition.recordCount) {
      return source;
    }
    int[] indexes = new int[count];
    EliasFano.decodeValues(selection, indexes, 0);
    int tailBytes = plan.getTailBytes();
    ByteSlice selected = ByteSlice.allocate(count * tailBytes);
    // A tail's last word overlaps the next tail, whose first word must be written later.
    for (int offset = (tailBytes - 1) & -Long.BYTES; offset >= 0; offset -= Long.BYTES) {
      for (int i = 0; i < count; i++) {
        selected.setWord(i * tailBytes + offset, source.getWord(indexes[i] * tailBytes + offset));
      }
    }
    return selected;
  }
}
