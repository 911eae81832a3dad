package dev.keymine.engine.shuffle.protocol;

import dev.keymine.kernel.record.RecordLayout;

/**
 * Lets a holder <em>combine</em> rows: it may omit a row once the same output has {@link
 * #KEPT_ROW_COUNT} rows with the same <em>tuple</em> of codes. Every pair of rows then has a pair
 * of sent rows with the same tuples.
 *
 * <p>A row's bucket must depend on its tuple alone. An output that is packed again after a fault
 * may keep other rows, but has the same tuples in each bucket.
 *
 * @param layout the columns of a tuple, which include those of the stream's key and of {@code
 *     partners}
 * @param blockCount 0 to route by the stream's key. Otherwise a hash of the tuple selects one of
 *     the first {@code blockCount} buckets for a partner, and of the next for any other row.
 */
public record TuplePlan(RecordLayout layout, int blockCount, Partners partners) {
  /** A single row could not replace a pair of rows that have the same tuple. */
  public static final int KEPT_ROW_COUNT = 2;

  /**
   * The rows that lack the usual code of one of some table columns, or all rows if there is no
   * column. Only the pairs with such a row are needed.
   */
  public record Partners(int[] columnIndexes, long[] usualCodes) {
    public static final Partners ALL = new Partners(new int[0], new long[0]);
    public static final Partners NEW_ROWS =
        new Partners(new int[] {RecordLayout.NEW_ROW_COLUMN}, new long[1]);
  }
}
