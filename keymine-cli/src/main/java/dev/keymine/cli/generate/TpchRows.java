package dev.keymine.cli.generate;

import io.trino.tpch.Customer;
import io.trino.tpch.CustomerGenerator;
import io.trino.tpch.GenerateUtils;
import io.trino.tpch.LineItem;
import io.trino.tpch.LineItemGenerator;
import io.trino.tpch.Nation;
import io.trino.tpch.NationGenerator;
import io.trino.tpch.Order;
import io.trino.tpch.OrderGenerator;
import io.trino.tpch.Part;
import io.trino.tpch.PartGenerator;
import io.trino.tpch.RandomBoundedInt;
import io.trino.tpch.Supplier;
import io.trino.tpch.SupplierGenerator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Random access to the TPC-H tables of one scale factor. No table is held in memory: the library
 * seeks to any part of a table in logarithmic time, and a part may be a single row.
 */
final class TpchRows {
  static final int MAXIMUM_SCALE_FACTOR = 10_000;

  private static final long SCALE_FACTOR_1_ROW_COUNT = 6_001_215;

  /** A lower bound; the mean is 6 million, with a standard deviation of at most 2,500. */
  private static final long MINIMUM_ROWS_PER_SCALE_FACTOR = 5_980_000;

  /** The seed of dbgen's stream for the number of lines of an order. */
  private static final int LINE_COUNT_SEED = 1_434_868_289;

  private static final int ORDERS_PER_BLOCK = 250;
  private static final int MAXIMUM_BLOCK_COUNT = 4_000_000;

  private final double scaleFactor;
  private final List<Nation> nations = new ArrayList<>();

  /** The index of the first line item of each block of orders, and then the line item count. */
  private final long[] blockStartRows;

  TpchRows(double scaleFactor) {
    this.scaleFactor = scaleFactor;
    new NationGenerator().forEach(nations::add);
    long orderCount = countRows(OrderGenerator.SCALE_BASE);
    int blockCount = Math.clamp(orderCount / ORDERS_PER_BLOCK, 1, MAXIMUM_BLOCK_COUNT);
    blockStartRows = new long[blockCount + 1];
    IntStream.range(0, blockCount)
        .parallel()
        .forEach(block -> blockStartRows[block + 1] = countLineItems(block + 1, blockCount));
    Arrays.parallelPrefix(blockStartRows, Long::sum);
  }

  /** Returns an integer scale factor with at least {@code rowCount} line items. */
  static long chooseScaleFactor(long rowCount) {
    return rowCount <= SCALE_FACTOR_1_ROW_COUNT
        ? 1
        : Math.ceilDiv(rowCount, MINIMUM_ROWS_PER_SCALE_FACTOR);
  }

  long getLineItemCount() {
    return blockStartRows[blockStartRows.length - 1];
  }

  /** Visits every {@code stride}th line item from {@code startRow}, below {@code endRow}. */
  void visitLineItems(long startRow, long endRow, int stride, BiConsumer<LineItem, Order> visitor) {
    int blockCount = blockStartRows.length - 1;
    int position = Arrays.binarySearch(blockStartRows, startRow);
    long nextRow = startRow;
    for (int block = position >= 0 ? position : -position - 2; nextRow < endRow; block++) {
      Iterator<LineItem> items =
          new LineItemGenerator(scaleFactor, block + 1, blockCount).iterator();
      Iterator<Order> orders = new OrderGenerator(scaleFactor, block + 1, blockCount).iterator();
      Order order = orders.next();
      for (long row = blockStartRows[block]; items.hasNext() && nextRow < endRow; row++) {
        LineItem item = items.next();
        if (item.orderKey() != order.orderKey()) {
          order = orders.next();
        }
        if (row == nextRow) {
          visitor.accept(item, order);
          nextRow += stride;
        }
      }
    }
  }

  Customer getCustomer(long key) {
    int count = Math.toIntExact(countRows(CustomerGenerator.SCALE_BASE));
    return new CustomerGenerator(scaleFactor, Math.toIntExact(key), count).iterator().next();
  }

  Part getPart(long key) {
    int count = Math.toIntExact(countRows(PartGenerator.SCALE_BASE));
    return new PartGenerator(scaleFactor, Math.toIntExact(key), count).iterator().next();
  }

  Supplier getSupplier(long key) {
    int count = Math.toIntExact(countRows(SupplierGenerator.SCALE_BASE));
    return new SupplierGenerator(scaleFactor, Math.toIntExact(key), count).iterator().next();
  }

  Nation getNation(long key) {
    return nations.get(Math.toIntExact(key));
  }

  private long countRows(int scaleBase) {
    return GenerateUtils.calculateRowCount(scaleBase, scaleFactor, 1, 1);
  }

  private long countLineItems(int part, int partCount) {
    int scaleBase = OrderGenerator.SCALE_BASE;
    RandomBoundedInt lineCounts = new RandomBoundedInt(LINE_COUNT_SEED, 1, 7);
    lineCounts.advanceRows(
        GenerateUtils.calculateStartIndex(scaleBase, scaleFactor, part, partCount));
    long orderCount = GenerateUtils.calculateRowCount(scaleBase, scaleFactor, part, partCount);
    long lineItemCount = 0;
    for (long i = 0; i < orderCount; i++) {
      lineItemCount += lineCounts.nextValue();
      lineCounts.rowFinished();
    }
    return lineItemCount;
  }
}
