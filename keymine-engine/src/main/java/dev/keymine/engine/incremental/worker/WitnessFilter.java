package dev.keymine.engine.incremental.worker;

import dev.keymine.common.Compute;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.incremental.protocol.KeyFilter;
import dev.keymine.engine.incremental.protocol.WitnessPage;
import dev.keymine.engine.incremental.protocol.WitnessRequests;
import dev.keymine.kernel.record.Witnesses;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** Selects the witnesses for one {@link WitnessRequests.InheritWitnesses}. Not thread-safe. */
final class WitnessFilter {
  /** By kind of digest, the witnesses that have been kept. */
  final long[] witnessCounts;

  private final WitnessRequests.InheritWitnesses request;

  /** By kind of digest, whether a digest may be that of a deleted row. */
  private final List<LongPredicate> deletionTests = new ArrayList<>();

  WitnessFilter(WitnessRequests.InheritWitnesses request, Compute compute) {
    this.request = request;
    witnessCounts = new long[request.deletedRows().size()];
    for (WitnessRequests.DeletedRows rows : request.deletedRows()) {
      long[] prefixes = rows.prefixes().unpackSets(compute)[0];
      Arrays.sort(prefixes);
      KeyFilter filter = KeyFilter.create(prefixes);
      int shift = rows.shift();
      deletionTests.add(digest ->
          filter.mayContain(digest >>> shift)
              && Arrays.binarySearch(prefixes, digest >>> shift) >= 0);
    }
  }

  /** Returns what is kept of {@code pages}, in at most one page for each kind of digest. */
  List<WitnessPage> filterPages(List<WitnessPage> pages) {
    EncodingId sourceEncoding = EncodingId.parse(request.sourceEncodingId());
    List<WitnessPage> kept = new ArrayList<>();
    for (int kind = 0; kind < witnessCounts.length && !pages.isEmpty(); kind++) {
      int[] columnIndexes = request.deletedRows().get(kind).digestColumnIndexes();
      Witnesses.Builder builder =
          new Witnesses.Builder(pages.getFirst().witnesses().agreeSets().length);
      for (WitnessPage page : pages) {
        // A fault may have replaced the encoding during the earlier job.
        if (Arrays.equals(page.digestColumnIndexes(), columnIndexes)
            && EncodingId.parse(page.encodingId()).sharesCodes(sourceEncoding, columnIndexes)) {
          addOldWitnesses(page.witnesses(), deletionTests.get(kind), builder);
        }
      }
      Witnesses witnesses = builder.build();
      witnessCounts[kind] += witnesses.size();
      if (witnesses.size() > 0) {
        kept.add(new WitnessPage(request.targetEncodingId(), columnIndexes, witnesses));
      }
    }
    return kept;
  }

  private static void addOldWitnesses(
      Witnesses witnesses, LongPredicate isDeleted, Witnesses.Builder target) {
    for (int i = 0; i < witnesses.size(); i++) {
      long firstDigest = witnesses.firstDigests()[i];
      long secondDigest = witnesses.secondDigests()[i];
      if (!isDeleted.test(firstDigest) && !isDeleted.test(secondDigest)) {
        target.addWitness(
            ColumnSet.read(witnesses.agreeSets(), i).words(), firstDigest, secondDigest);
      }
    }
  }
}
