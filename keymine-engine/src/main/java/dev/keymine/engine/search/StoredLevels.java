package dev.keymine.engine.search;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.result.EnumerationOutput;
import dev.keymine.engine.result.ResultBuilder;
import dev.keymine.engine.search.ranking.LhsRanker;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ItemCounter;
import dev.keymine.lattice.ItemCounts;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.report.model.EncodedItems;
import java.util.ArrayList;
import java.util.List;

/**
 * The items of the levels up to {@code level}.
 *
 * @param lowBlocks those of {@code blocks} that the ranking reads
 */
record StoredLevels(
    int level, List<ItemBlock> blocks, List<ItemBlock> lowBlocks, ItemCounts counts) {
  /** Lists the items of level 1, which a state with reduced columns has verified. */
  static StoredLevels listLevelOne(ClusterSession session, SearchState state) {
    List<Item> items = new ArrayList<>();
    for (int bit = 1; bit < state.space.getBitCount(); bit++) {
      ColumnSet lhs = state.space.getEmptySet().with(bit);
      ColumnSet rhs = state.computeClosure(lhs).minus(lhs).intersect(state.cover.getRhs());
      if (!rhs.isEmpty()) {
        items.add(new Item(lhs, rhs));
      }
    }
    ItemBlock block = Item.toBlock(state.universe.words().length, items);
    List<ItemBlock> blocks = items.isEmpty() ? List.of() : List.of(block);
    ItemCounter counter = new ItemCounter(state.space.classes(), session.options.keysOnly());
    return new StoredLevels(
        1, blocks, blocks, countImplicitItems(session, state.space).add(counter.countItems(block)));
  }

  /**
   * Enumerates the items from the cover, which must be complete up to the level of {@code output}.
   */
  static StoredLevels enumerateItems(
      ClusterSession session, SearchSpace space, NegativeCover cover, EnumerationOutput output) {
    EncodedItems items =
        ResultBuilder.buildItems(
            session, cover, space.classes(), output, session.config.maxRegionItemCount());
    return new StoredLevels(
        output.getMaxLevel(),
        items,
        items.listLowestLevels(LhsRanker.MAX_COMPARED_COUNT),
        countImplicitItems(session, space).add(items.countItems()));
  }

  private static ItemCounts countImplicitItems(ClusterSession session, SearchSpace space) {
    return new ItemCounter(space.classes(), session.options.keysOnly())
        .countImplicitItems(space.constantColumns().length);
  }
}
