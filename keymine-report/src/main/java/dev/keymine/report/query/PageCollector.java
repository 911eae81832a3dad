package dev.keymine.report.query;

import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ItemCounter;
import dev.keymine.report.model.Blocks;
import dev.keymine.report.model.ItemKind;
import dev.keymine.report.model.ItemSet;
import dev.keymine.report.model.ResultItem;
import java.util.ArrayList;
import java.util.List;

/** Finds a page by skipping whole blocks and merged items by their expanded counts. */
final class PageCollector {
  private final List<String> columnNames;
  private final ItemSet items;
  private final ItemCounter counter;
  private final long offset;
  private final int limit;
  private final List<ResultItem> pageItems = new ArrayList<>();

  /** The number of expanded items that precede the next one to be visited. */
  private long position;

  PageCollector(List<String> columnNames, ItemSet items, long offset, int limit) {
    this.columnNames = columnNames;
    this.items = items;
    this.offset = offset;
    this.limit = limit;
    counter = new ItemCounter(items.classes(), false);
  }

  ResultPage collectPage() {
    List<long[][]> blockCounts = items.mapBlocks(this::countByKindAndLevel);
    for (int level = 0; level < getLevelCount(); level++) {
      for (ItemKind kind : ItemKind.values()) {
        if (kind == ItemKind.FD) {
          visitImplicitDependencies(level);
        }
        for (int blockIndex = 0; blockIndex < blockCounts.size(); blockIndex++) {
          long count = blockCounts.get(blockIndex)[kind == ItemKind.KEY ? 0 : 1][level];
          if (overlapsPage(count)) {
            visitBlock(items.blocks().readBlock(blockIndex), level, kind);
          } else {
            position = ItemCounter.addSaturated(position, count);
          }
        }
      }
    }
    return new ResultPage(position, offset, pageItems, columnNames);
  }

  private int getLevelCount() {
    return items.classes().size() + 1;
  }

  private long[][] countByKindAndLevel(ItemBlock block) {
    long[] keyCounts = new long[getLevelCount()];
    long[] dependencyCounts = new long[getLevelCount()];
    for (int i = 0; i < block.size(); i++) {
      int level = Blocks.countBits(block.lhs(), i);
      keyCounts[level] =
          ItemCounter.addSaturated(keyCounts[level], countItems(block, i, ItemKind.KEY));
      dependencyCounts[level] =
          ItemCounter.addSaturated(dependencyCounts[level], countItems(block, i, ItemKind.FD));
    }
    return new long[][] {keyCounts, dependencyCounts};
  }

  private long countItems(ItemBlock block, int itemIndex, ItemKind kind) {
    if (kind == ItemKind.KEY) {
      return Blocks.isKey(block, itemIndex) ? counter.countLhsChoices(block, itemIndex) : 0;
    }
    return ItemCounter.multiplySaturated(
        counter.countLhsChoices(block, itemIndex), counter.countRhsColumns(block, itemIndex));
  }

  private void visitImplicitDependencies(int level) {
    if (level == 0) {
      visitExpansion(new Expansion(List.of(), items.constantColumns()));
    } else if (level == 1) {
      for (int column = 0; column < items.getColumnCount(); column++) {
        visitExpansion(
            new Expansion(List.of(new int[] {column}), items.equivalentColumns()[column]));
      }
    }
  }

  private void visitBlock(ItemBlock block, int level, ItemKind kind) {
    for (int i = 0; i < block.size(); i++) {
      long count = Blocks.countBits(block.lhs(), i) == level ? countItems(block, i, kind) : 0;
      if (overlapsPage(count)) {
        int[] rhsColumns =
            kind == ItemKind.KEY
                ? Expansion.createKeyRhs()
                : items.listColumns(Blocks.listBits(block.rhs(), i));
        visitExpansion(new Expansion(Blocks.listClasses(block, i, items.classes()), rhsColumns));
      } else {
        position = ItemCounter.addSaturated(position, count);
      }
    }
  }

  private void visitExpansion(Expansion expansion) {
    expansion.appendItems(columnNames, Math.max(0, offset - position), pageItems, limit);
    position = ItemCounter.addSaturated(position, expansion.countItems());
  }

  private boolean overlapsPage(long count) {
    return count > Math.max(0, offset - position) && pageItems.size() < limit;
  }
}
