package dev.keymine.cli.generate;

import dev.keymine.cli.generate.GeneratedColumn.ValueType;
import io.trino.tpch.Customer;
import io.trino.tpch.CustomerColumn;
import io.trino.tpch.LineItemColumn;
import io.trino.tpch.NationColumn;
import io.trino.tpch.OrderColumn;
import io.trino.tpch.PartColumn;
import io.trino.tpch.Supplier;
import io.trino.tpch.SupplierColumn;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/** The first rows of TPC-H's lineitem, alone or joined with the tables that it refers to. */
final class TpchTable implements GeneratedTable {
  /** How rows are assigned to shards. */
  enum Partitioning {
    /** Consecutive rows, so nearly every order is within one shard. */
    RANGE(1),
    /**
     * Round robin within groups of eight shards, so every order is spread over shards. The group
     * size bounds the rows that are generated and skipped to write one shard alone.
     */
    INTERLEAVED(8);

    private final int groupSize;

    Partitioning(int groupSize) {
      this.groupSize = groupSize;
    }
  }

  /** A column of the entity at {@code entityIndex} of a joined row. */
  private record Field(GeneratedColumn column, int entityIndex, TpchColumn<TpchEntity> source) {}

  /** The rows {@code startRow + i * stride} below {@code endRow}. */
  private record ShardRows(long startRow, long endRow, int stride) {}

  private final TpchRows rows;
  private final RowRanges ranges;
  private final Partitioning partitioning;
  private final boolean joined;
  private final List<Field> fields = new ArrayList<>();

  TpchTable(
      TpchRows rows,
      RowRanges ranges,
      Partitioning partitioning,
      boolean joined,
      OptionalLong columnOrderSeed) {
    this.rows = rows;
    this.ranges = ranges;
    this.partitioning = partitioning;
    this.joined = joined;
    addFields(0, "", LineItemColumn.values());
    if (joined) {
      addFields(1, "", OrderColumn.values());
      addFields(2, "", CustomerColumn.values());
      addFields(3, "", PartColumn.values());
      addFields(4, "", SupplierColumn.values());
      addFields(5, "c", NationColumn.values());
      addFields(6, "s", NationColumn.values());
    }
    columnOrderSeed.ifPresent(seed -> Collections.shuffle(fields, new SplittableRandom(seed)));
  }

  @Override
  public List<GeneratedColumn> getColumns() {
    return fields.stream().map(Field::column).toList();
  }

  @Override
  public long getRowCount(int shardIndex) {
    ShardRows shard = locateShard(shardIndex);
    return Math.ceilDiv(shard.endRow() - shard.startRow(), shard.stride());
  }

  @Override
  public void writeRows(int shardIndex, long startRow, long endRow, RowSink sink) {
    ShardRows shard = locateShard(shardIndex);
    TpchEntity[] entities = new TpchEntity[7];
    rows.visitLineItems(
        shard.startRow() + startRow * shard.stride(),
        shard.startRow() + endRow * shard.stride(),
        shard.stride(),
        (item, order) -> {
          entities[0] = item;
          if (joined) {
            if (!order.equals(entities[1])) {
              Customer customer = rows.getCustomer(order.customerKey());
              entities[1] = order;
              entities[2] = customer;
              entities[5] = rows.getNation(customer.nationKey());
            }
            Supplier supplier = rows.getSupplier(item.supplierKey());
            entities[3] = rows.getPart(item.partKey());
            entities[4] = supplier;
            entities[6] = rows.getNation(supplier.nationKey());
          }
          for (Field field : fields) {
            writeValue(field.source(), entities[field.entityIndex()], sink);
          }
          sink.endRow();
        });
  }

  private ShardRows locateShard(int shardIndex) {
    int offset = shardIndex % partitioning.groupSize;
    int firstShard = shardIndex - offset;
    int stride = Math.min(partitioning.groupSize, ranges.shardCount() - firstShard);
    return new ShardRows(
        ranges.getStartRow(firstShard) + offset, ranges.getStartRow(firstShard + stride), stride);
  }

  @SuppressWarnings("unchecked") // The entity at entityIndex has the type that the columns read.
  private void addFields(int entityIndex, String prefix, TpchColumn<?>[] columns) {
    for (TpchColumn<?> column : columns) {
      ValueType type =
          switch (column.getType().getBase()) {
            case IDENTIFIER, INTEGER -> ValueType.INTEGER;
            case DOUBLE -> ValueType.DECIMAL;
            case DATE -> ValueType.DATE;
            case VARCHAR -> ValueType.TEXT;
          };
      GeneratedColumn generated = new GeneratedColumn(prefix + column.getColumnName(), type);
      fields.add(new Field(generated, entityIndex, (TpchColumn<TpchEntity>) column));
    }
  }

  private static void writeValue(TpchColumn<TpchEntity> column, TpchEntity entity, RowSink sink) {
    switch (column.getType().getBase()) {
      case IDENTIFIER -> sink.appendInteger(column.getIdentifier(entity));
      case INTEGER -> sink.appendInteger(column.getInteger(entity));
      case DOUBLE -> sink.appendDecimal(Math.round(column.getDouble(entity) * 100));
      case DATE -> sink.appendDate(column.getDate(entity));
      case VARCHAR -> sink.appendText(column.getString(entity));
    }
  }
}
