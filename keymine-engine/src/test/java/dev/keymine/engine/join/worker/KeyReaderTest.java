package dev.keymine.engine.join.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.join.protocol.JoinKey;
import dev.keymine.storage.expression.RowCondition;
import dev.keymine.storage.expression.ValueDomain;
import dev.keymine.storage.parquet.RawValues;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.RowBatch;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyReaderTest {
  private static final TableSchema SCHEMA =
      TableSchema.ofParquet(
          Stream.of("a", "b", "c")
              .map(name -> new TableColumn(name, DataType.TEXT, null))
              .toList());

  private final Random random = new Random(1);

  private record TextBatch(List<ColumnValues> columns, int rowCount) implements RowBatch {
    @Override
    public int getRowCount() {
      return rowCount;
    }

    @Override
    public ColumnValues getColumn(int columnIndex) {
      return columns.get(columnIndex);
    }

    @Override
    public @Nullable String formatValue(int columnIndex, int rowIndex) {
      byte[] value = RawValues.copyValue(getColumn(columnIndex), rowIndex);
      return value == null ? null : new String(value, StandardCharsets.UTF_8);
    }
  }

  @ParameterizedTest
  @CsvSource({"65536, 1000, 1, 1", "65536, 1, 1000, 1", "2048, 1, 1, 30000"})
  void boundsAllocationForRepeatedLongValues(
      int rowCount, int firstLength, int secondLength, int thirdLength) {
    RowBatch batch = createBatch(rowCount, List.of(firstLength, secondLength, thirdLength));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    int selectedCount =
        new KeyReader()
            .readKey(batch, createKey(3).listColumns(SCHEMA), createKey(3), null, (_, _, _) -> {});
    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(16 << 20);
    assertThat(selectedCount).isEqualTo(rowCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsEveryRowInOrderAcrossBatchesAndKeys(boolean hasCondition) {
    KeyReader reader = new KeyReader();
    RowCondition condition = hasCondition ? new RowCondition("c <> ''", SCHEMA) : null;
    for (int iteration = 0; iteration < 30; iteration++) {
      List<Integer> valueLengths =
          random.ints(3, 0, 3).mapToObj(List.of(1, 80, 2000)::get).toList();
      RowBatch batch = createBatch(random.nextInt(7000), valueLengths);
      JoinKey key = createKey(1 + iteration % 3);
      List<List<String>> expected = new ArrayList<>();
      for (int row = 0; row < batch.getRowCount(); row++) {
        List<String> fields = new ArrayList<>();
        for (int columnIndex : key.columnIndexes()) {
          fields.add(batch.formatValue(columnIndex, row));
        }
        String operand = batch.formatValue(2, row);
        boolean isSelected = !hasCondition || (operand != null && !operand.isEmpty());
        expected.add(isSelected && !fields.contains(null) ? fields : List.of());
      }
      List<List<String>> actual = new ArrayList<>();
      reader.readKey(
          batch,
          key.listColumns(SCHEMA),
          key,
          condition,
          (values, firstRowIndex, rowCount) -> {
            assertThat(firstRowIndex).isEqualTo(actual.size());
            for (int row = 0; row < rowCount; row++) {
              byte[] value = RawValues.copyValue(values, row);
              actual.add(value == null ? List.of() : key.formatValue(value));
            }
          });
      assertThat(actual).isEqualTo(expected);
    }
  }

  private static JoinKey createKey(int columnCount) {
    return new JoinKey(
        0,
        List.of(0, 1, 2).subList(0, columnCount),
        Collections.nCopies(columnCount, ValueDomain.TEXT),
        null,
        JoinKey.InvalidText.KEEP);
  }

  private RowBatch createBatch(int rowCount, List<Integer> valueLengths) {
    return new TextBatch(
        valueLengths.stream().map(length -> createColumn(rowCount, length)).toList(), rowCount);
  }

  /** The rows refer to NULL, the empty text, and 8 entries of {@code valueLength} bytes. */
  private ColumnValues createColumn(int rowCount, int valueLength) {
    ValueBuffer entries = new ValueBuffer(0, 0);
    entries.allocate(-1);
    entries.allocate(0);
    for (byte letter = 'a'; letter <= 'h'; letter++) {
      int start = entries.allocate(valueLength);
      Arrays.fill(entries.getData(), start, start + valueLength, letter);
    }
    int[] starts = new int[rowCount];
    int[] lengths = new int[rowCount];
    new RowBatch.IndexedValues(
            entries.getValues(), random.ints(rowCount, 0, entries.getCount()).toArray())
        .locateValues(starts, lengths, 0, rowCount);
    return new ColumnValues.Bytes(entries.getData(), starts, lengths);
  }
}
