package dev.keymine.storage.expression;

import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.TableSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Evaluates conditions and orderings on a file. {@code types} have the form of {@code
 * --column-type}.
 */
final class TestExpressions {
  private TestExpressions() {}

  static List<Integer> selectRows(Path file, String where, String... types) {
    RowCondition condition = new RowCondition(where, readSchema(file, types));
    List<Boolean> selected = new ArrayList<>();
    readBatches(
        file,
        batch ->
            IntStream.range(0, batch.getRowCount())
                .mapToObj(condition.selectRows(batch)::get)
                .forEach(selected::add));
    return IntStream.range(0, selected.size()).filter(selected::get).boxed().toList();
  }

  static List<Integer> sortRows(Path file, String text, String... types) {
    RowOrdering ordering = new RowOrdering(text, readSchema(file, types));
    List<byte[]> keys = new ArrayList<>();
    readBatches(
        file,
        batch -> {
          for (int row = 0; row < batch.getRowCount(); row++) {
            List<byte[]> values = new ArrayList<>();
            for (int column : ordering.listColumnIndexes()) {
              values.add(RawValues.copyValue(batch.getColumn(column), row));
            }
            keys.add(ordering.createSortKey(values));
          }
        });
    return IntStream.range(0, keys.size())
        .boxed()
        .sorted(Comparator.comparing(keys::get, Arrays::compareUnsigned))
        .toList();
  }

  private static TableSchema readSchema(Path file, String... types) {
    return ColumnTypes.declareTypes(
        ShardReaders.inferSchema(file, InputOptions.DEFAULT),
        ColumnTypes.parseArguments(List.of(types)));
  }

  private static void readBatches(Path file, Consumer<RowBatch> consumer) {
    try (ShardReader reader = ShardReaders.open(file, readSchema(file))) {
      for (ShardReader.Split split = reader.readSplit();
          split != null;
          split = reader.readSplit()) {
        split.parse(consumer);
      }
    }
  }
}
