package dev.keymine.report.model;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ItemCounter;
import dev.keymine.lattice.ItemCounts;
import dev.keymine.lattice.ProfileResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result in memory or in a {@code ResultFile}; the input of every format and query. */
public final class ResultReader implements AutoCloseable {
  private final ProfileResult header;
  private final BlockSource blocks;
  private final List<String> columnNames;

  // Computed on first use for a result in memory.
  @GuardedBy("this")
  private @Nullable ItemCounts counts;

  @GuardedBy("this")
  private @Nullable String checksum;

  public ResultReader(
      ProfileResult header,
      BlockSource blocks,
      @Nullable ItemCounts counts,
      @Nullable String checksum) {
    this.header = header;
    this.blocks = blocks;
    this.counts = counts;
    this.checksum = checksum;
    columnNames = header.columns().stream().map(ColumnStatistics::name).toList();
  }

  /** Wraps {@code result} without copying its items. */
  public static ResultReader of(ProfileResult result) {
    return new ResultReader(result, new MemoryBlocks(result), null, null);
  }

  /** Returns the numbers of expanded keys and dependencies. */
  public synchronized ItemCounts getCounts() {
    if (counts == null) {
      ItemCounter counter = new ItemCounter(header.columnClasses(), header.keysOnly());
      ItemCounts total = counter.countImplicitItems(header.constantColumns().length);
      for (ItemCounts blockCounts : selectItems(ItemFilter.ALL).mapBlocks(counter::countItems)) {
        total = total.add(blockCounts);
      }
      counts = total;
    }
    return counts;
  }

  /** Returns a checksum that depends only on the set of expanded items. */
  public synchronized String getChecksum() {
    if (checksum == null) {
      checksum = ResultChecksum.computeChecksum(selectItems(ItemFilter.ALL));
    }
    return checksum;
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
    blocks.close();
  }

  /** Returns everything but the items, which only {@link #getBlocks} provides. */
  public ProfileResult getHeader() {
    return header;
  }

  public BlockSource getBlocks() {
    return blocks;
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
