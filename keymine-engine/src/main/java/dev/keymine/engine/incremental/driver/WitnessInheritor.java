package dev.keymine.engine.incremental.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.driver.EncodedTable;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.incremental.protocol.WitnessRequests;
import dev.keymine.engine.shuffle.worker.TupleIndex;
import dev.keymine.lattice.PackedSets;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Passes the witnesses of an earlier baseline on to the job's own, and finds the agree sets that
 * still have one. A worker that fails only loses its witnesses.
 */
record WitnessInheritor(
    JobContext job, EncodedTable table, BaselineClient client, BaselineClient.Loaded source) {
  /** A set, and either its slots in the index or its copy while the slice is collected. */
  private static final int INDEX_BYTES_PER_WORD = 2 * Long.BYTES;

  /** Returns the table columns of each kind of digest among the inherited witnesses. */
  List<int[]> inheritWitnesses(RowChanges changes) {
    Baseline baseline = source.baseline();
    String encodingId = table.getDataId();
    List<WitnessRequests.DeletedRows> kinds = new ArrayList<>();
    for (int i = 0; i < baseline.digestColumnIndexes().size(); i++) {
      int[] columnIndexes = baseline.digestColumnIndexes().get(i);
      if (EncodingId.parse(encodingId)
          .sharesCodes(EncodingId.parse(baseline.encodingId()), columnIndexes)) {
        kinds.add(
            WitnessRequests.DeletedRows.create(
                columnIndexes, changes.deletedDigests().get(i), job.compute));
      }
    }
    Collection<WitnessRequests.InheritedCounts> replies =
        client
            .queryWorkers(
                source.witnessHolderIds(),
                new WitnessRequests.InheritWitnesses(
                    job.tag,
                    source.key(),
                    baseline.encodingId(),
                    client.getKey(),
                    encodingId,
                    kinds))
            .values();
    return IntStream.range(0, kinds.size())
        .filter(i -> replies.stream().anyMatch(reply -> reply.witnessCounts()[i] > 0))
        .mapToObj(i -> kinds.get(i).digestColumnIndexes())
        .toList();
  }

  /**
   * Returns the sets without an inherited witness. It indexes a slice of {@code memoryBytes} at a
   * time.
   */
  InheritedSets findLostSets(long memoryBytes) {
    Baseline baseline = source.baseline();
    int chunkCount = baseline.chunks().size();
    int wordCount = baseline.mapping().tableColumnCount() / Long.SIZE + 1;
    long setCount = baseline.chunks().stream().mapToLong(PackedSets::countSets).sum();
    int sliceCount =
        Math.toIntExact(Math.ceilDiv(setCount * wordCount * INDEX_BYTES_PER_WORD, memoryBytes));
    List<BitSet> lostByChunk = Stream.generate(BitSet::new).limit(chunkCount).toList();
    for (int sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
      WitnessRequests.SetSlice slice = new WitnessRequests.SetSlice(sliceIndex, sliceCount);
      BitSet[] members = new BitSet[chunkCount];
      SetList[] parts = new SetList[chunkCount];
      job.compute.runAll(
          chunkCount,
          i -> {
            long[][] sets = baseline.unpackChunk(i);
            members[i] = slice.findMembers(sets);
            parts[i] = new SetList(WitnessRequests.SetSlice.gatherSets(sets, members[i]));
          });
      long[][] sets = SetList.concatenate(wordCount, List.of(parts));
      Arrays.fill(parts, new SetList(wordCount));
      boolean[] witnessed = findWitnessedSets(slice, sets);
      for (int i = 0, position = 0; i < chunkCount; i++) {
        for (int index = members[i].nextSetBit(0);
            index >= 0;
            index = members[i].nextSetBit(index + 1)) {
          if (!witnessed[position++]) {
            lostByChunk.get(i).set(index);
          }
        }
      }
    }
    return new InheritedSets(baseline, lostByChunk);
  }

  /**
   * Returns, for each of the word-major {@code sets} of {@code slice}, whether it has a witness.
   */
  private boolean[] findWitnessedSets(WitnessRequests.SetSlice slice, long[][] sets) {
    int slotCount = Math.toIntExact(2L * sets[0].length + 1);
    TupleIndex index = job.compute.call(() -> new TupleIndex(sets, sets[0].length, slotCount));
    boolean[] witnessed = new boolean[sets[0].length];
    Futures.runForEach(
        source.witnessHolderIds(),
        BaselineClient.PAGE_CONCURRENCY,
        workerId -> {
          for (long offset = 0; offset >= 0; ) {
            WitnessRequests.WitnessedSets reply =
                client
                    .queryWorkers(
                        List.of(workerId),
                        new WitnessRequests.ReadWitnessedSets(
                            job.tag, client.getKey(), slice, offset))
                    .get(workerId);
            if (reply == null) {
              return;
            }
            job.compute.runAll(
                reply.lists().size(), i -> markSets(index, reply.lists().get(i), witnessed));
            offset = reply.nextOffset();
          }
        });
    return witnessed;
  }

  private static void markSets(TupleIndex index, long[][] sets, boolean[] marks) {
    for (int i = 0; i < sets[0].length; i++) {
      int position = index.findTuple(sets, i);
      if (position >= 0) {
        marks[position] = true;
      }
    }
  }
}
