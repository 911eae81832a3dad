package dev.keymine.lattice.enumeration;

import dev.keymine.common.Compute;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import dev.keymine.lattice.SetMatrix;
import dev.keymine.lattice.SetSorter;
import dev.keymine.lattice.SupersetJoin;
import java.util.Arrays;
import java.util.List;

/** The agree sets that matter to a region: those that lack at most one of its required columns. */
final class RegionSets {
  private static final int SLICE_SIZE = 1 << 16;

  private final ColumnSet required;
  private final Compute compute;
  private final SetList containing;

  /** For each required column, the sets that lack it and contain the others. */
  private final SetMatrix[] criticalSets;

  RegionSets(SetList sets, ColumnSet required, Compute compute) {
    this.required = required;
    this.compute = compute;
    criticalSets = new SetMatrix[required.size()];
    SetList unsorted = sets;
    if (!required.isEmpty()) {
      SetList[][] slices = new SetList[Math.ceilDiv(sets.size(), SLICE_SIZE)][];
      compute.runSlices(
          sets.size(),
          SLICE_SIZE,
          (start, end) -> slices[start / SLICE_SIZE] = divideSlice(sets, start, end));
      Arrays.setAll(
          criticalSets,
          i -> new SetMatrix(SetSorter.sortByHighBits(joinSlices(slices, i), compute), compute));
      unsorted = joinSlices(slices, criticalSets.length);
    }
    containing = new SetList(SetSorter.sortByLowBits(unsorted, compute));
  }

  /** Returns the sets that contain all required columns, sorted by their low bits. */
  SetList getContaining() {
    return containing;
  }

  /** Returns the items of the ascending {@code blocks} that need each of the required columns. */
  List<ItemBlock> retainMinimal(List<ItemBlock> blocks) {
    if (required.isEmpty()) {
      return blocks;
    }
    ItemBlock items = ItemBlock.concatenate(required.words().length, blocks);
    toggleRequired(items);
    for (SetMatrix sets : criticalSets) {
      SupersetJoin.retainRefuted(items, sets, compute);
    }
    toggleRequired(items);
    return List.of(items.selectItems(i -> SetList.countMembers(items.rhs(), i) > 0));
  }

  private SetList joinSlices(SetList[][] slices, int partIndex) {
    List<SetList> parts = Arrays.stream(slices).map(slice -> slice[partIndex]).toList();
    return new SetList(SetList.concatenate(required.words().length, parts));
  }

  /** Returns for each required column the sets that lack it, and last those that lack none. */
  private SetList[] divideSlice(SetList sets, int start, int end) {
    long[][] words = sets.getWords();
    SetList[] parts = new SetList[criticalSets.length + 1];
    Arrays.setAll(parts, _ -> new SetList(words.length));
    int[] indexes = new int[end - start];
    int count = 0;
    for (int i = 0; i < indexes.length; i++) {
      indexes[count] = start + i;
      count += (SetList.countMissing(words, start + i, required.words()) - 2) >>> 31;
    }
    for (int i = 0; i < count; i++) {
      int part = 0;
      long missing = 0;
      for (int w = 0; w < words.length; w++) {
        long word = words[w][indexes[i]];
        part += missing == 0 ? ColumnSet.countLeadingMembers(word, required.words()[w]) : 0;
        missing |= required.words()[w] & ~word;
      }
      parts[part].add(words, indexes[i]);
    }
    return parts;
  }

  private void toggleRequired(ItemBlock items) {
    for (int w = 0; w < items.wordCount(); w++) {
      long[] words = items.lhs()[w];
      long mask = required.words()[w];
      for (int i = 0; i < words.length; i++) {
        words[i] ^= mask;
      }
    }
  }
}
