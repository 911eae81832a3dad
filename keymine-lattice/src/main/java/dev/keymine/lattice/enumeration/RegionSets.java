package dev.keymine.lattice.enumeration;

import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.SetList;
import dev.keymine.lattice.SetMatrix;
import dev.keymine.lattice.SetSelection;
import dev.keymine.lattice.SetSorter;
import dev.keymine.lattice.SupersetJoin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The agree sets that matter to a region: those that lack at most one of its required columns. */
final class RegionSets {
  private final ColumnSet required;
  private final Compute compute;

  /** The sets that contain all required columns. */
  private final SetSelection containing = new SetSelection();

  /** For each required column, the sets that lack it and contain the others. */
  private final List<SetSelection> criticalSets = new ArrayList<>();

  RegionSets(SetMatrix matrix, ColumnSet required, Compute compute) {
    this.required = required;
    this.compute = compute;
    containing.selectNearSupersets(matrix, required.toArray());
    SetSelection lacking = new SetSelection();
    for (int column : required.toArray()) {
      Futures.throwIfInterrupted();
      lacking.selectMatching(containing, column, false);
      criticalSets.add(lacking.copy());
      containing.selectMatching(containing, column, true);
    }
  }

  /** Returns the members of {@code rhs} that the required columns determine. */
  ColumnSet findDetermined(ColumnSet rhs) {
    long[] words = new long[rhs.words().length];
    // Every set lacks the key bit.
    Arrays.setAll(
        words, w -> containing.intersectMatching(ItemBlock.KEY_BIT, false, w, rhs.words()[w]));
    return new ColumnSet(words);
  }

  /**
   * Returns the sets that contain all required columns, sorted by their low bits. Adjacent ones
   * with the same {@code allowed} members are replaced by their intersection, which refutes the
   * same in the region. Returns null if more than {@code maxSetCount} remain.
   */
  @Nullable SetList projectContaining(ColumnSet allowed, int maxSetCount) {
    SetList sets = new SetList(allowed.words().length);
    int blockIndex = 0;
    while (blockIndex < containing.getBlockCount() && sets.size() <= maxSetCount) {
      while (blockIndex < containing.getBlockCount() && sets.size() <= 3L * maxSetCount / 2) {
        Futures.throwIfInterrupted();
        containing.copyBlock(blockIndex++, sets);
      }
      sets =
          intersectAdjacent(
              SetSorter.sortByLowBits(sets, allowed.findHighestBit() + 1, compute),
              allowed.words());
    }
    return sets.size() <= maxSetCount ? sets : null;
  }

  /** Returns the items of the ascending {@code blocks} that need each of the required columns. */
  List<ItemBlock> retainMinimal(List<ItemBlock> blocks) {
    if (required.isEmpty()) {
      return blocks;
    }
    ItemBlock items = ItemBlock.concatenate(required.words().length, blocks);
    toggleRequired(items);
    for (SetSelection sets : criticalSets) {
      SupersetJoin.retainRefuted(items, sets, compute);
    }
    toggleRequired(items);
    return List.of(items.selectItems(i -> SetList.countMembers(items.rhs(), i) > 0));
  }

  /** Overwrites {@code sets}. */
  static SetList intersectAdjacent(long[][] sets, long[] allowed) {
    int last = 0;
    for (int i = 1; i < sets[0].length; i++) {
      long difference = 0;
      for (int w = 0; w < sets.length; w++) {
        difference |= (sets[w][i] ^ sets[w][last]) & allowed[w];
      }
      long distinct = (difference | -difference) >> 63;
      for (long[] words : sets) {
        words[last - (int) distinct] = words[i] & (words[last] | distinct);
      }
      last -= (int) distinct;
    }
    SetList merged = new SetList(sets.length);
    merged.addAll(sets, last + 1);
    return merged;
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
