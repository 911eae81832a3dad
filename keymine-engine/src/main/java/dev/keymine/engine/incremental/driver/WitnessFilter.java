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
  private final ClusterSession session;
  private final BaselineClient client;
  private final BaselineClient.Loaded source;
  private final Baseline baseline;
  private final String encodingId;
  private final SetIndex cover;

  /** By kind of digest. */
  private final List<SetIndex> deletedRows;

  /** A bit for each agree set of the baseline. */
  private final AtomicLongArray witnessedSets;

  private final Set<Integer> copiedKinds = new ConcurrentSkipListSet<>();

  WitnessFilter(
      ClusterSession session,
      BaselineClient client,
      BaselineClient.Loaded source,
      RowChanges changes) {
    this.session = session;
    this.client = client;
    this.source = source;
    baseline = source.baseline();
    encodingId = session.table.getEncoding().id();
    cover = session.compute.call(() -> new SetIndex(source.baseline().agreeSets()));
    deletedRows =
        session.compute.call(() ->
            changes.deletedDigests().stream()
                .map(digests -> new SetIndex(new long[][] {digests}))
                .toList());
    witnessedSets = new AtomicLongArray(Math.ceilDiv(baseline.agreeSets()[0].length, Long.SIZE));
  }

  /** Reads all witnesses. If it {@code copiesWitnesses}, each stays on its worker. */
  void scanWitnesses(boolean copiesWitnesses) {
    Futures.runForEach(
        source.witnessHolderIds(),
        BaselineClient.PAGE_CONCURRENCY,
        workerId ->
            client.readPages(
                workerId,
                source.key(),
                WitnessPage.FILE_NAME,
                pages -> {
                  List<WitnessPage> copies = session.compute.call(() -> filterPages(pages));
                  if (copiesWitnesses && !copies.isEmpty()) {
                    client.writePages(
                        workerId, WitnessPage.createAppendRequest(client.getKey(), copies));
                  }
                }));
  }

  /** Returns the baseline's word-major sets that have a witness, or else those that have none. */
  long[][] selectSets(boolean witnessed) {
    return Arrays.stream(baseline.agreeSets())
        .map(words ->
            IntStream.range(0, words.length)
                .filter(i -> ((witnessedSets.getPlain(i >>> 6) >>> i & 1) != 0) == witnessed)
                .mapToLong(i -> words[i])
                .toArray())
        .toArray(long[][]::new);
  }

  /** Returns the table columns of each kind of digest among the witnesses that are passed on. */
  List<int[]> listDigestColumnIndexes() {
    return copiedKinds.stream().map(baseline.digestColumnIndexes()::get).toList();
  }

  private List<WitnessPage> filterPages(List<Page> pages) {
    EncodingId baselineEncoding = EncodingId.parse(baseline.encodingId());
    EncodingId encoding = EncodingId.parse(encodingId);
    List<int[]> kinds = baseline.digestColumnIndexes();
    List<WitnessPage> decoded = pages.stream().map(WitnessPage::fromPage).toList();
    List<WitnessPage> copies = new ArrayList<>();
    for (int kind = 0; kind < kinds.size(); kind++) {
      int[] columnIndexes = kinds.get(kind);
      Witnesses.Builder builder = new Witnesses.Builder(baseline.agreeSets().length);
      for (WitnessPage page : decoded) {
        // The digests of the deleted rows cover the baseline's codes.
        if (Arrays.equals(page.digestColumnIndexes(), columnIndexes)
            && EncodingId.parse(page.encodingId()).sharesCodes(baselineEncoding, columnIndexes)) {
          addOldWitnesses(page.witnesses(), deletedRows.get(kind), builder);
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

  private void addOldWitnesses(Witnesses witnesses, SetIndex deleted, Witnesses.Builder target) {
    long[][] firstRows = {witnesses.firstDigests()};
    long[][] secondRows = {witnesses.secondDigests()};
    for (int i = 0; i < witnesses.size(); i++) {
      int setIndex = cover.findSet(witnesses.agreeSets(), i);
      if (setIndex >= 0
          && deleted.findSet(firstRows, i) < 0
          && deleted.findSet(secondRows, i) < 0
          && markWitnessed(setIndex)) {
        target.addWitness(
            ColumnSet.read(witnesses.agreeSets(), i).words(), firstRows[0][i], secondRows[0][i]);
      }
    }
  }

  /** Returns whether the set had no witness yet. */
  private boolean markWitnessed(int setIndex) {
    long bit = 1L << setIndex;
    return (witnessedSets.getAndAccumulate(setIndex >>> 6, bit, (word, added) -> word | added)
            & bit)
        == 0;
  }
}
