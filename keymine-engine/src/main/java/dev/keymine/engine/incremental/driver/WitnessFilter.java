package dev.keymine.engine.incremental.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.incremental.protocol.Page;
import dev.keymine.engine.incremental.protocol.WitnessPage;
import dev.keymine.engine.shuffle.protocol.Witnesses;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Finds the agree sets of a baseline that have a witness of two old rows, and passes one such
 * witness of each on to the job's own baseline. A row is old if no deleted row has its digest, so a
 * collision can only lose a witness.
 */
final class WitnessFilter {
  /** A set and its slots in the index. */
  private static final int INDEX_BYTES_PER_WORD = 2 * Long.BYTES;

  private final ClusterSession session;
  private final BaselineClient client;
  private final BaselineClient.Loaded source;
  private final Baseline baseline;
  private final int wordCount;
  private final String encodingId;
  private final boolean copiesWitnesses;

  /** By kind of digest. */
  private final List<SetIndex> deletedRows;

  private final Set<Integer> copiedKinds = new ConcurrentSkipListSet<>();

  /** The sets of some chunks, and a bit for each that has a witness. */
  private record Slice(SetIndex sets, AtomicLongArray witnessed) {
    /** Returns whether the set had no witness yet. */
    boolean markWitnessed(int setIndex) {
      long bit = 1L << setIndex;
      return (witnessed.getAndAccumulate(setIndex >>> 6, bit, (word, added) -> word | added) & bit)
          == 0;
    }
  }

  /** If it {@code copiesWitnesses}, each stays on its worker. */
  WitnessFilter(
      ClusterSession session,
      BaselineClient client,
      BaselineClient.Loaded source,
      RowChanges changes,
      boolean copiesWitnesses) {
    this.session = session;
    this.client = client;
    this.source = source;
    this.copiesWitnesses = copiesWitnesses;
    baseline = source.baseline();
    wordCount = baseline.mapping().tableColumnCount() / Long.SIZE + 1;
    encodingId = session.table.getEncoding().id();
    deletedRows =
        session.compute.call(() ->
            changes.deletedDigests().stream()
                .map(digests -> new SetIndex(new long[][] {digests}))
                .toList());
  }

  /** Reads all witnesses once for each slice of the sets whose index fits {@code memoryBytes}. */
  InheritedSets findWitnessedSets(long memoryBytes) {

    long maxSetCount =
        Math.min(memoryBytes / INDEX_BYTES_PER_WORD / wordCount, Integer.MAX_VALUE / 4);
    List<BitSet> selections = new ArrayList<>();
    while (selections.size() < baseline.chunks().size()) {
      int firstChunk = selections.size();
      List<Integer> starts = new ArrayList<>(List.of(0));
      for (int i = firstChunk;
          i < baseline.chunks().size() && starts.getLast() <= maxSetCount;
          i++) {
        starts.add(starts.getLast() + Math.toIntExact(baseline.chunks().get(i).countSets()));
      }
      long[][] sets = new long[wordCount][starts.getLast()];
      session.compute.runAll(
          starts.size() - 1,
          i -> {
            long[][] chunk = baseline.unpackChunk(firstChunk + i);
            for (int w = 0; w < wordCount; w++) {
              System.arraycopy(chunk[w], 0, sets[w], starts.get(i), chunk[w].length);
            }
          });
      BitSet witnessed = scanWitnesses(sets);
      for (int i = 1; i < starts.size(); i++) {
        selections.add(witnessed.get(starts.get(i - 1), starts.get(i)));
      }
    }
    return new InheritedSets(baseline, selections);
  }

  /** Returns the indexes of those word-major {@code sets} that have a witness. */
  private BitSet scanWitnesses(long[][] sets) {
    Slice slice =
        new Slice(
            session.compute.call(() -> new SetIndex(sets)),
            new AtomicLongArray(Math.ceilDiv(sets[0].length, Long.SIZE)));
    Futures.runForEach(
        source.witnessHolderIds(),
        BaselineClient.PAGE_CONCURRENCY,
        workerId ->
            client.readPages(
                workerId,
                source.key(),
                WitnessPage.FILE_NAME,
                pages -> {
                  List<WitnessPage> copies = session.compute.call(() -> filterPages(pages, slice));
                  if (copiesWitnesses && !copies.isEmpty()) {
                    client.writePages(
                        workerId, WitnessPage.createAppendRequest(client.getKey(), copies));
                  }
                }));
    return BitSet.valueOf(
        IntStream.range(0, slice.witnessed.length()).mapToLong(slice.witnessed::get).toArray());
  }

  /** Returns the table columns of each kind of digest among the witnesses that are passed on. */
  List<int[]> listDigestColumnIndexes() {
    return copiedKinds.stream().map(baseline.digestColumnIndexes()::get).toList();
  }

  private List<WitnessPage> filterPages(List<Page> pages, Slice slice) {
    EncodingId baselineEncoding = EncodingId.parse(baseline.encodingId());
    EncodingId encoding = EncodingId.parse(encodingId);
    List<int[]> kinds = baseline.digestColumnIndexes();
    List<WitnessPage> decoded = pages.stream().map(WitnessPage::fromPage).toList();
    List<WitnessPage> copies = new ArrayList<>();
    for (int kind = 0; kind < kinds.size(); kind++) {
      int[] columnIndexes = kinds.get(kind);
      Witnesses.Builder builder = new Witnesses.Builder(wordCount);
      for (WitnessPage page : decoded) {
        // The digests of the deleted rows cover the baseline's codes.
        if (Arrays.equals(page.digestColumnIndexes(), columnIndexes)
            && EncodingId.parse(page.encodingId()).sharesCodes(baselineEncoding, columnIndexes)) {
          addOldWitnesses(page.witnesses(), slice, deletedRows.get(kind), builder);
        }
      }
      Witnesses witnesses = builder.build();
      if (witnesses.size() > 0 && encoding.sharesCodes(baselineEncoding, columnIndexes)) {
        copiedKinds.add(kind);
        copies.add(new WitnessPage(encodingId, columnIndexes, witnesses));
      }
    }
    return copies;
  }

  private static void addOldWitnesses(
      Witnesses witnesses, Slice slice, SetIndex deleted, Witnesses.Builder target) {
    long[][] firstRows = {witnesses.firstDigests()};
    long[][] secondRows = {witnesses.secondDigests()};
    for (int i = 0; i < witnesses.size(); i++) {
      int setIndex = slice.sets.findSet(witnesses.agreeSets(), i);
      if (setIndex >= 0
          && deleted.findSet(firstRows, i) < 0
          && deleted.findSet(secondRows, i) < 0
          && slice.markWitnessed(setIndex)) {
        target.addWitness(
            ColumnSet.read(witnesses.agreeSets(), i).words(), firstRows[0][i], secondRows[0][i]);
      }
    }
  }
}
