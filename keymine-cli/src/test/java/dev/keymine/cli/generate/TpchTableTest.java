package dev.keymine.cli.generate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.generate.TpchTable.Partitioning;
import io.trino.tpch.Customer;
import io.trino.tpch.CustomerGenerator;
import io.trino.tpch.LineItem;
import io.trino.tpch.LineItemGenerator;
import io.trino.tpch.Part;
import io.trino.tpch.PartGenerator;
import io.trino.tpch.Supplier;
import io.trino.tpch.SupplierGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TpchTableTest {
  private static final double SCALE_FACTOR = 0.0107;
  private static final TpchRows ROWS = new TpchRows(SCALE_FACTOR);

  @Test
  void seeksToTheRowsOfSequentialGeneration() {
    List<LineItem> expected = new ArrayList<>();
    new LineItemGenerator(SCALE_FACTOR, 1, 1).forEach(expected::add);
    assertThat(ROWS.getLineItemCount()).isEqualTo(expected.size());
    List<String> actual = new ArrayList<>();
    ROWS.visitLineItems(
        30_001,
        expected.size(),
        1,
        (item, order) -> {
          assertThat(order.orderKey()).isEqualTo(item.orderKey());
          actual.add(item.toLine());
        });
    assertThat(actual).isEqualTo(expected.stream().skip(30_001).map(LineItem::toLine).toList());
    for (Customer customer : new CustomerGenerator(SCALE_FACTOR, 1, 1)) {
      assertThat(ROWS.getCustomer(customer.customerKey()).toLine()).isEqualTo(customer.toLine());
    }
    for (Part part : new PartGenerator(SCALE_FACTOR, 1, 1)) {
      assertThat(ROWS.getPart(part.partKey()).toLine()).isEqualTo(part.toLine());
    }
    for (Supplier supplier : new SupplierGenerator(SCALE_FACTOR, 1, 1)) {
      assertThat(ROWS.getSupplier(supplier.supplierKey()).toLine()).isEqualTo(supplier.toLine());
    }
  }

  @Test
  void countsTheLineItemsOfTheSpecification() {
    assertThat(new TpchRows(1).getLineItemCount()).isEqualTo(6_001_215);
    assertThat(new TpchRows(10).getLineItemCount()).isEqualTo(59_986_052);
    assertThat(TpchRows.chooseScaleFactor(6_001_215)).isEqualTo(1);
    assertThat(TpchRows.chooseScaleFactor(60_000_000)).isEqualTo(11);
  }

  @Test
  void writesTheSameRowsUnderEveryPartitioning() {
    List<String> expected = listRows(1, Partitioning.RANGE);
    assertThat(expected).hasSize(3001);
    assertThat(listRows(11, Partitioning.RANGE)).isEqualTo(expected);
    assertThat(listRows(11, Partitioning.INTERLEAVED))
        .isNotEqualTo(expected)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void shufflesColumnsBySeed() {
    RowRanges ranges = new RowRanges(1, 1);
    List<GeneratedColumn> plain =
        new TpchTable(ROWS, ranges, Partitioning.RANGE, true, OptionalLong.empty()).getColumns();
    List<GeneratedColumn> shuffled =
        new TpchTable(ROWS, ranges, Partitioning.RANGE, true, OptionalLong.of(2)).getColumns();
    assertThat(shuffled).hasSize(57).doesNotHaveDuplicates().isNotEqualTo(plain).containsAll(plain);
  }

  private static List<String> listRows(int shardCount, Partitioning partitioning) {
    TpchTable table =
        new TpchTable(
            ROWS, new RowRanges(3001, shardCount), partitioning, true, OptionalLong.empty());
    return IntStream.range(0, shardCount)
        .mapToObj(shard -> PlantedTableTest.formatRows(table, shard, table.getRowCount(shard)))
        .flatMap(String::lines)
        .toList();
  }
}
