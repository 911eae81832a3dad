package dev.keymine.engine.discovery;

import dev.keymine.lattice.Candidates;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ItemCounter;
import dev.keymine.lattice.ItemCounts;
import dev.keymine.lattice.Region;
import dev.keymine.lattice.SetList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The items of each pivot, and how far each has been searched. */
final class PivotResults {
  /** The level of a pivot that has no open candidate of any size. */
  static final int ALL_LEVELS = Integer.MAX_VALUE;

  private final SearchState state;
  private final ItemCounter counter;
  private final long itemLimit;

  // By pivot bit.
  private final ItemBlock[] items;
  private final ItemCounts[] counts;
  private final int[] storedLevels;

  /**
   * The level up to which the cover is complete. After a restart it is ahead of the stored items.
   */
  private final int[] validatedLevels;

  /** Starts with the items of level 1, which {@code state} has verified. */
  PivotResults(
      SearchState state, boolean keysOnly, long memoryBytes, int @Nullable [] validatedLevels) {
    this.state = state;
    int bitCount = state.space.getBitCount();
    int wordCount = state.universe.words().length;
    counter = new ItemCounter(state.space.classes(), keysOnly);
    // The last pivot's items exist twice while they are collected.
    itemLimit = memoryBytes / (3L * 2 * Long.BYTES * wordCount) * 2;
    items = new ItemBlock[bitCount];
    counts = new ItemCounts[bitCount];
    storedLevels = new int[bitCount];
    this.validatedLevels = new int[bitCount];
    for (int pivot = 0; pivot < bitCount; pivot++) {
      ColumnSet lhs = state.space.getEmptySet().with(pivot);
      ColumnSet rhs = state.computeClosure(lhs).minus(lhs).intersect(state.cover.getRhs());
      storeBlock(
          pivot,
          Item.toBlock(wordCount, rhs.isEmpty() ? List.of() : List.of(new Item(lhs, rhs))),
          pivot == ItemBlock.KEY_BIT ? ALL_LEVELS : 1);
    }
    if (validatedLevels != null) {
      System.arraycopy(validatedLevels, 0, this.validatedLevels, 0, bitCount);
    }
  }

  int getPivotCount() {
    return items.length - 1;
  }

  int getStoredLevel(int pivot) {
    return storedLevels[pivot];
  }

  /** Returns the pivots that lack items of up to {@code level} columns, in order. */
  int[] listUnstoredPivots(int level) {
    return IntStream.range(1, items.length).filter(pivot -> storedLevels[pivot] < level).toArray();
  }

  /** Returns the level up to which the cover is complete for all pivots. */
  int getValidatedLevel() {
    return Arrays.stream(validatedLevels).min().orElseThrow();
  }

  /** Returns how many left-hand sides are stored for {@code pivot}. */
  int getItemCount(int pivot) {
    return items[pivot].size();
  }

  boolean isValidated(int pivot, int level) {
    return validatedLevels[pivot] >= level;
  }

  /** Records that every unrefuted LHS of {@code pivot} holds, up to {@code level} columns. */
  void markValidated(int pivot, int level) {
    validatedLevels[pivot] = Math.max(validatedLevels[pivot], level);
  }

  int[] copyValidatedLevels() {
    return validatedLevels.clone();
  }

  /** Returns the deepest level that is fully checked. */
  int getCheckedLevel() {
    int level = ALL_LEVELS;
    for (int storedLevel : storedLevels) {
      level = Math.min(level, storedLevel);
    }
    return level;
  }

  List<ItemBlock> listBlocks() {
    List<ItemBlock> blocks = new ArrayList<>(Arrays.asList(items));
    blocks.removeIf(block -> block.size() == 0);
    return blocks;
  }

  ItemCounts countItems() {
    ItemCounts total = counter.countImplicitItems(state.space.constantColumns().length);
    for (ItemCounts pivotCounts : counts) {
      total = total.add(pivotCounts);
    }
    return total;
  }

  /**
   * Takes over the fully checked levels of {@code other}, whose agree sets are not in the cover.
   */
  void adoptWholeLevels(PivotResults other) {
    int level = other.getCheckedLevel();
    for (int pivot = 1; pivot < items.length; pivot++) {
      ItemBlock block = other.items[pivot];
      SetList lhs = new SetList(block.wordCount());
      SetList rhs = new SetList(block.wordCount());
      for (int i = 0; i < block.size(); i++) {
        Item item = Item.read(block, i);
        if (item.lhs().size() <= level) {
          lhs.add(item.lhs().words());
          rhs.add(item.rhs().words());
        }
      }
      items[pivot] = new ItemBlock(lhs.toArrays(), rhs.toArrays());
      counts[pivot] = counter.countItems(items[pivot]);
      storedLevels[pivot] = level;
    }
  }

  /**
   * Stores the items of {@code pivot} up to {@code level}. It and all earlier pivots must be
   * validated up to that level.
   */
  void storeItems(int pivot, int level) {
    Region region = createRegion(pivot, level);
    long freeCount = itemLimit + items[pivot].size();
    for (ItemBlock block : items) {
      freeCount -= block.size();
    }
    Candidates candidates = state.enumerateCandidates(region, freeCount);
    if (candidates.overflowed()) {
      throw new ResultTooLargeException();
    }
    // Refuting a larger candidate of an earlier pivot can still open candidates of this one.
    boolean exhausted = !candidates.sizeLimited() && storedLevels[pivot - 1] == ALL_LEVELS;
    state.sortStoredItems(candidates.items());
    storeBlock(pivot, candidates.items(), exhausted ? ALL_LEVELS : level);
    if (candidates.items().size() <= RegionSearch.MAX_INSPECTED_CANDIDATE_COUNT / 16) {
      state.offerVerified(RegionSearch.listItems(candidates.items()));
    }
  }

  /** Searches all pivots at once up to {@code level}, if their candidates are few. */
  void searchBasis(int level, Function<List<Region>, BasisSearch> createSearch) {
    List<Region> regions = new ArrayList<>();
    for (int pivot = 1; pivot < items.length; pivot++) {
      if (validatedLevels[pivot] < level) {
        regions.add(createRegion(pivot, level));
      }
    }
    if (!regions.isEmpty() && createSearch.apply(regions).searchRegions()) {
      Arrays.setAll(validatedLevels, pivot -> Math.max(validatedLevels[pivot], level));
    }
  }

  Region createRegion(int pivot, int level) {
    ColumnSet allowed = state.universe.retainBelow(pivot).without(ItemBlock.KEY_BIT);
    return new Region(state.space.getEmptySet().with(pivot), allowed, level);
  }

  private void storeBlock(int pivot, ItemBlock block, int level) {
    items[pivot] = block;
    counts[pivot] = counter.countItems(block);
    storedLevels[pivot] = level;
    markValidated(pivot, level);
  }
}
