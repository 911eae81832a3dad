package dev.keymine.engine.search.fingerprint.worker;

import dev.keymine.engine.search.fingerprint.protocol.FetchFingerprints;
import dev.keymine.engine.search.fingerprint.protocol.FingerprintOutcome;
import dev.keymine.engine.search.fingerprint.protocol.FingerprintPlan;
import dev.keymine.rpc.ByteSlice;
import java.util.List;

/**
 * One sender's distinct records of one plan, in the form in which reducers fetch them.
 *
 * @param prefixes for each partition of the plan, the Elias-Fano list of its sorted prefixes
 * @param tails for each partition of the plan, the rest of those records
 */
record SortedFingerprints(
    FingerprintPlan plan, FingerprintOutcome outcome, ByteSlice[] prefixes, ByteSlice[] tails) {
  List<ByteSlice> readPartitions(FetchFingerprints request) {
    ByteSlice[] slices = new ByteSlice[request.endPartition() - request.startPartition()];
    for (int i = 0; i < slices.length; i++) {
      int partition = request.startPartition() - plan.startPartition() + i;
      slices[i] =
          request.selections().isEmpty()
              ? prefixes[partition]
              : selectTails(partition, request.selections().get(i));
    }
    return List.of(slices);
  }

  private ByteSlice selectTails(int partition, ByteSlice selection) {
    ByteSlice source = tails[partition];
    int count = EliasFano.getCount(selection);
    if (count == EliasFano.getCount(prefixes[partition])) {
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
