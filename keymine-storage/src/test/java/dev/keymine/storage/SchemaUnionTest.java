package dev.keymine.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.FileListing;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TableSource;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaUnionTest {
  @TempDir Path directory;
  private final List<ShardFile> files = new ArrayList<>();

  @Test
  void matchesCsvNamesWhateverTheirCase() throws Exception {
    writeCsv("id,Åre\n1,a\n", "åRE,ID\nb,2\n");
    TableSchema schema = inferSchema(false);
    assertThat(schema.listNames()).containsExactly("id", "Åre");
    assertThat(readLines(schema)).containsExactly("1,a", "2,b");
  }

  @Test
  void matchesTheCaseOfAColumnThatSomeFilesLack() throws Exception {
    writeCsv("id\n1\n", "id,owner\n2,a\n", "ID,Owner\n3,b\n");
    assertThat(readLines(inferSchema(true))).containsExactly("1,", "2,a", "3,b");
  }

  @Test
  void matchesStructFieldsWhateverTheirCase() throws Exception {
    writeParquet(
        "1 id, {'city': 'a'} address, 5 \"x.y\"", "2 ID, {'City': 'b'} Address, 6 \"X.Y\"");
    TableSchema schema = inferSchema(false);
    assertThat(schema.isStruct("address")).isTrue();
    assertThat(schema.dottedPaths()).isEqualTo(Map.of("x.y", List.of(List.of("x.y"))));
    assertThat(readLines(schema)).containsExactly("1,a,5", "2,b,6");
  }

  @Test
  void checksIntegersBesideDoublesUnderAnotherCase() throws Exception {
    writeParquet("0.5::DOUBLE v", "9007199254740993 V");
    assertThat(inferSchema(false).columns().getFirst().unsupportedReason()).contains("double");
  }

  @Test
  void keepsNamesOfOneFileThatDifferOnlyInCase() throws Exception {
    writeCsv("id,t\n1,5\n", "id,T,t\n2,20,6\n");
    assertThat(readLines(inferSchema(true))).containsExactly("1,5,", "2,6,20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ab AB ab,AB", "ab,Ab AB", "AB ab ab,Ab"})
  void refusesANameThatMatchesSeveralColumns(String headers) throws Exception {
    for (String header : headers.split(" ", -1)) {
      writeCsv("id," + header + "\n1," + header.replaceAll("\\w+", "2") + "\n");
    }
    assertThatThrownBy(() -> readLines(inferSchema(true)))
        .hasMessageContaining("differ only in case");
  }

  @Test
  void refusesAStoredSchemaThatHasAColumnForEachCase() throws Exception {
    writeCsv("id,owner\n1,a\n", "id,Owner\n2,b\n");
    TableSchema stored =
        inferSchema(true)
            .withColumns(
                List.of(
                    new TableColumn("id", DataType.TEXT, null),
                    new TableColumn("owner", DataType.TEXT, null, TableColumn.Origin.SOME_FILES),
                    new TableColumn("Owner", DataType.TEXT, null, TableColumn.Origin.SOME_FILES)));
    assertThatThrownBy(() -> readLines(stored)).hasMessageContaining("differ only in case");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "NULL::DOUBLE|'a'|text|a",
        "NULL::VARCHAR|0.5::DOUBLE|double|0.5",
        "NULL::DOUBLE|9007199254740993|int64|9007199254740993",
        "NULL::INTEGER|DATE '2027-01-09'|date|2027-01-09",
        "NULL::TIMESTAMP|true|boolean|true"
      })
  void ignoresTheTypeOfAColumnWithoutValues(
      String nullValue, String value, String expectedType, String expectedText) throws Exception {
    writeParquet(
        "1 id, " + nullValue + " v",
        "2 id, NULL::UUID V",
        "3 id, " + value + " v",
        "4 id, TIME '10:00' v WHERE false");
    for (int i = 0; i < files.size(); i++) {
      Collections.rotate(files, 1);
      TableSchema schema = inferSchema(false);
      assertThat(schema.columns().getLast().type()).hasToString(expectedType);
      assertThat(readLines(schema)).containsExactlyInAnyOrder("1,", "2,", "3," + expectedText);
    }
  }

  @Test
  void takesAColumnWithoutValuesForAStructOfNulls() throws Exception {
    writeParquet("1 id, NULL::DOUBLE address", "2 id, {'city': 'a'} address");
    assertThat(inferSchema(true).isStruct("address")).isTrue();
    assertThat(readLines(inferSchema(true))).containsExactly("1,,", "2,,a");
  }

  @Test
  void keepsTheTypeOfAColumnThatHasOneValue() throws Exception {
    writeParquet("NULL::DOUBLE v UNION ALL SELECT 0.5", "NULL::VARCHAR v", "'a' v");
    assertThat(inferSchema(false).columns().getFirst().type()).isEqualTo(DataType.MIXED);
  }

  private void writeCsv(String... texts) throws Exception {
    for (String text : texts) {
      Files.writeString(addFile(), text);
    }
  }

  private void writeParquet(String... selectLists) throws Exception {
    for (String selectList : selectLists) {
      TestTables.writeParquet(addFile(), "SELECT " + selectList, "");
    }
  }

  private Path addFile() {
    files.add(ShardFile.ofLocalPath("file" + files.size()));
    return directory.resolve(files.getLast().getPath());
  }

  /** Infers twice, as a snapshot does if it has converted columns. */
  private TableSchema inferSchema(boolean unionByName) {
    InputOptions options =
        InputOptions.DEFAULT.withTable(new TableOptions(null, unionByName, null, null, null, null));
    SchemaUnion seed = SchemaUnion.inferSchema(null, createStorage(), files, options);
    return SchemaUnion.inferSchema(seed, createStorage(), files, options).schema();
  }

  private List<String> readLines(TableSchema schema) {
    return TestTables.readLines(
        createStorage(),
        new TableSource.Plan(
            TableSource.Kind.FILES, null, null, schema, files, Map.of(), FileListing.EMPTY));
  }

  private Storage createStorage() {
    return new Storage(DirectoryDataRoot.createConfined(directory), directory, null);
  }
}
