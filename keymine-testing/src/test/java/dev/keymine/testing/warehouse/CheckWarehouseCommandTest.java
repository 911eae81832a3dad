package dev.keymine.testing.warehouse;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keymine.report.model.ResultItem;
import dev.keymine.testing.reference.Item;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckWarehouseCommandTest {
  private static final TableDesign DESIGN = TableDesign.drawDesign(3, 20, 20_000).shuffleColumns(1);

  @TempDir Path directory;

  private final StringWriter output = new StringWriter();

  @Test
  void acceptsTheExpectedResultInParts() throws IOException {
    List<Item> items = listExpectedItems(0);
    for (int part = 0; part < 3; part++) {
      assertThat(checkItems(items, "--memory 100000 --parts 3 --part " + part)).isZero();
    }
    assertThat(countLines(" holds")).isEqualTo(items.size());
    assertThat(countLines(" is violated by "))
        .isEqualTo(items.stream().mapToInt(item -> item.lhs().size()).sum());
  }

  /** One pair of rows separates the results of the two nights. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rejectsEveryItemThatOnlyTheOtherNightHas(int night) throws IOException {
    List<Item> items = new ArrayList<>(listExpectedItems(1 - night));
    items.removeAll(listExpectedItems(night));
    assertThat(checkItems(items, "--night " + night)).isEqualTo(1);
    assertThat(countLines(night == 0 ? " is not minimal" : " does not hold"))
        .isEqualTo(items.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 60, 120})
  void computesEachColumnFromItsAncestorsAlone(int columnCount) {
    for (int seed = 0; seed < 5; seed++) {
      Schema schema = TableDesign.drawDesign(seed, columnCount, 1_000_000).getSchema();
      BulkRows wholeRows = new BulkRows(schema);
      for (int column = 0; column < columnCount; column++) {
        BulkRows projectedRows = new BulkRows(schema, ColumnSet.of(column));
        for (long rowIndex = 0; rowIndex < 1_000_000; rowIndex += 9973) {
          assertThat(projectedRows.computeRow(rowIndex)[column])
              .isEqualTo(wholeRows.computeRow(rowIndex)[column]);
        }
      }
    }
  }

  private static List<Item> listExpectedItems(int night) {
    return DESIGN.formatExpectedListing(night).lines().map(Item::parse).toList();
  }

  private long countLines(String text) {
    return output.toString().lines().filter(line -> line.contains(text)).count();
  }

  private int checkItems(List<Item> items, String options) throws IOException {
    List<String> names = List.of(DESIGN.getSchema().formatHeader().strip().split(",", -1));
    ObjectMapper mapper = new ObjectMapper();
    List<String> lines = new ArrayList<>();
    for (Item item : items) {
      List<String> lhs = item.lhs().stream().map(names::get).toList();
      lines.add(
          mapper.writeValueAsString(
              item.isKey()
                  ? new ResultItem("key", lhs, null)
                  : new ResultItem("fd", lhs, names.get(item.rhs()))));
    }
    Path file = Files.write(directory.resolve("items.jsonl"), lines);
    return CheckWarehouseCommand.createCommandLine()
        .setOut(new PrintWriter(output))
        .execute(
            "--schema-seed 3 --columns 20 --rows 20000 --threads 3 --items %s %s"
                .formatted(file, options)
                .split(" "));
  }
}
