package dev.keymine.engine.incremental.driver;

import dev.keymine.common.Compute;
import dev.keymine.engine.incremental.protocol.ColumnMapping;
import dev.keymine.engine.incremental.protocol.WitnessRequests;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Some of the agree sets of a baseline. They stay packed, and are read a chunk at a time. */
public final class InheritedSets {
  private final Baseline baseline;

  /** By chunk, the indexes of the sets that belong to this selection. */
  private final List<BitSet> selections;

  InheritedSets(Baseline baseline, List<BitSet> selections) {
    this.baseline = baseline;
    this.selections = selections;
  }

  static InheritedSets selectNone(Baseline baseline) {
    return new InheritedSets(baseline, Collections.nCopies(baseline.chunks().size(), new BitSet()));
  }

  /** Returns the baseline's other sets. */
  InheritedSets createComplement() {
    List<BitSet> complements = new ArrayList<>();
    for (BitSet selection : selections) {
      BitSet complement = (BitSet) selection.clone();
      complement.flip(0, Math.toIntExact(baseline.chunks().get(complements.size()).countSets()));
      complements.add(complement);
    }
    return new InheritedSets(baseline, complements);
  }

  public long countSets() {
    return selections.stream().mapToLong(BitSet::cardinality).sum();
  }

  /**
   * Applies {@code function} concurrently to the word-major sets of each chunk, in the bits of a
   * search.
   */
  public <R> List<R> mapChunks(
      ColumnMapping search, Compute compute, Function<long[][], R> function) {
    Map<Integer, R> results = new ConcurrentSkipListMap<>();
    compute.runAll(
        selections.size(),
        i -> {
          BitSet selection = selections.get(i);
          if (!selection.isEmpty()) {
            long[][] sets = WitnessRequests.SetSlice.gatherSets(baseline.unpackChunk(i), selection);
            results.put(i, function.apply(search.projectSets(sets)));
          }
        });
    return List.copyOf(results.values());
  }

  /** Returns what {@code select} keeps of each chunk, as one word-major list. */
  public long[][] collectSets(
      ColumnMapping search, Compute compute, UnaryOperator<long[][]> select) {
    return SetList.concatenate(
        Math.ceilDiv(search.classes().size(), Long.SIZE),
        mapChunks(search, compute, select.andThen(SetList::new)));
  }
}
