package dev.keymine.report.model;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.ItemCounter;
import dev.keymine.lattice.ItemCounts;
import dev.keymine.lattice.ProfileResult;
import java.util.List;
import java.util.function.Function;

/** A result in memory or in a {@code ResultFile}; the input of every format and query. */
public final class ResultReader implements AutoCloseable {
  private final ProfileResult header;
  private final BlockSource blocks;
  private final List<String> columnNames;
  private final ItemCounts counts;
  private final Function<ResultReader, String> checksum;
  private final Runnable closeAction;

  /** {@code checksum} is called only when the checksum is needed. */
  public ResultReader(
      ProfileResult header,
      BlockSource blocks,
      ItemCounts counts,
      Function<ResultReader, String> checksum,
      Runnable closeAction) {
    this.header = header;
    this.blocks = blocks;
    this.counts = counts;
    this.checksum = checksum;
    this.closeAction = closeAction;
    columnNames = header.columns().stream().map(ColumnStatistics::name).toList();
  }

  /** Wraps {@code result}, which stays usable after the reader is closed. */
  public static ResultReader of(ProfileResult result) {
    return of(result, EncodedItems.of(result));
  }

  /** Wraps {@code result}, whose items are {@code items}. */
  public static ResultReader of(ProfileResult result, EncodedItems items) {
    ItemCounter counter = new ItemCounter(result.columnClasses(), result.keysOnly());
    return new ResultReader(
        result,
        items,
        counter.countImplicitItems(result.constantColumns().length).add(items.countItems()),
        reader ->
            ResultChecksum.addImplicitItems(
                reader.selectItems(ItemFilter.ALL), items.listChecksumTerms()),
        () -> {});
  }

  /** Returns the numbers of expanded keys and dependencies. */
  public ItemCounts getCounts() {
    return counts;
  }

  /** Returns a checksum that depends only on the set of expanded items. */
  public String getChecksum() {
    return checksum.apply(this);
  }

  /** Returns the names of all columns of the table, profiled or not. */
  public List<String> getColumnNames() {
    return columnNames;
  }

  /** Returns the highest fully checked level, or -1 for none. */
  public int getCheckedLevel() {
    return header.checkedLevel();
  }

  public boolean isComplete() {
    return header.checkedLevel() >= header.selectedColumns().length;
  }

  @Override
  public void close() {
    closeAction.run();
  }

  /** Returns everything but the items, which only {@link #getBlocks} provides. */
  public ProfileResult getHeader() {
    return header;
  }

  public BlockSource getBlocks() {
    return blocks;
  }

  /**
   * Returns the highest level up to which there are at most {@code maxItemCount} merged items, -1
   * if there is none, or {@link Integer#MAX_VALUE} if all items are that few.
   */
  public int findLevelWithin(long maxItemCount) {
    long[] counts = new long[header.columnClasses().size() + 1];
    for (int blockIndex = 0; blockIndex < blocks.getBlockCount(); blockIndex++) {
      BlockHeader blockHeader = blocks.getHeaders().get(blockIndex);
      if (blockHeader.minLevel() == blockHeader.maxLevel()) {
        counts[blockHeader.minLevel()] += blockHeader.itemCount();
      } else {
        // A block of a version 1 file mixes levels.
        ItemBlock block = blocks.readBlock(blockIndex);
        for (int i = 0; i < block.size(); i++) {
          counts[Blocks.countBits(block.lhs(), i)]++;
        }
      }
    }
    long total = 0;
    for (int level = 0; level < counts.length; level++) {
      total += counts[level];
      if (total > maxItemCount) {
        return level - 1;
      }
    }
    return Integer.MAX_VALUE;
  }

  public ItemSet selectItems(ItemFilter filter) {
    return ItemSelector.selectItems(this, filter);
  }

  /** Returns the table indexes of {@code names}, or throws {@code INVALID_ARGUMENT}. */
  public int[] findColumns(List<String> names) {
    int[] columns = new int[names.size()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = columnNames.indexOf(names.get(i));
      if (columns[i] < 0) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "Unknown column "
                + Names.formatName(names.get(i))
                + "; the columns are "
                + Names.formatNames(columnNames));
      }
    }
    return columns;
  }
}
