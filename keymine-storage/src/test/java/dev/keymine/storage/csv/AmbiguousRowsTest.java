package dev.keymine.storage.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.spi.CsvDialect.Escape;
import dev.keymine.storage.spi.CsvDialect.LayoutRows;
import dev.keymine.storage.spi.CsvDialect.Quote;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files in which a row could be lost, added or misread without a syntax error. */
class AmbiguousRowsTest {
  @TempDir Path directory;

  @Test
  void refusesAShardThatEndsWithinTheFirstShardsTitleLines() throws IOException {
    TableSchema schema =
        TestTables.inferSchema(writeFile("Sales\nNorth\n\nid,city,n\n1,Oslo,5\n2,Moss,9\n"));
    Path untitled = writeFile("id,city,n\n1,Oslo,5\n2,Moss,9\n");
    assertThatThrownBy(() -> TestTables.readRows(untitled, schema))
        .hasMessageContaining("no header below its 3 skipped lines");

    assertThat(TestTables.readRows(writeFile("\r\n\r\n"), schema)).isEmpty();
    assertThat(TestTables.readRows(writeFile("Sales\nSouth\n\nid,city,n\n"), schema)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void refusesFinalRowsOfDelimitersAlone(String lineBreak) throws IOException {
    Path file = writeFile("id,terms/1,a/2,b/,//,/".replace("/", lineBreak));
    assertThatThrownBy(() -> readRows(file))
        .hasMessageContainingAll("data row 3", "--layout-rows skip", "--layout-rows keep");
    assertThat(readRows(file, 0, null, LayoutRows.SKIP)).hasSize(2);
    assertThat(readRows(file, 0, null, LayoutRows.KEEP)).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total,,14\n", ",\"Grand total:\",\"1,400.50\"\r\n\r\n", "SUM,3,14"})
  void refusesAFinalRowOfTotals(String lastRow) throws IOException {
    Path file = writeFile("id,city,n\n" + "1,Oslo,5\n".repeat(50) + lastRow);
    for (int splitBytes : new int[] {1, 40, 1 << 20}) {
      assertThatThrownBy(() ->
              TestTables.readRows(
                  file, TestTables.inferSchema(file), new SplitSizing(1, splitBytes)))
          .hasMessageContainingAll("row of totals", "--skip-footer", "--layout-rows keep");
    }
    assertThat(readRows(file, 0, null, LayoutRows.KEEP)).hasSize(51);
    assertThat(readRows(file, (int) lastRow.lines().count(), null, LayoutRows.AUTO)).hasSize(50);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Total,Paris,14\n",
        "Total,,5\nShell,,9\n",
        "Totally,,1\n",
        "total,,5\nmen,,2\ntotal,,9\n",
        "Total,,\n"
      })
  void readsOtherRowsWithTheWordTotal(String lastRows) throws IOException {
    assertThat(readRows(writeFile("name,city,n\nEsso,Oslo,5\nBP,Moss,9\n" + lastRows)))
        .hasSize(2 + (int) lastRows.lines().count());
  }

  @Test
  void refusesAFirstRowWhoseFieldsEndLikeTheValuesBelow() throws IOException {
    String rows = "Ber Freight,Al Hansen\nCor Freight,Bo Hansen\nDa Freight,Cy Hansen\n";
    assertThatThrownBy(() -> readRows(writeFile("An Freight,Di Hansen\n" + rows)))
        .hasMessageContainingAll("line 1 resembles data", "--no-header");
    assertThat(readRows(writeFile("Sea Freight,Contact Name\n" + rows))).hasSize(3);
    String regions =
        "Sales Region,Head Office,revenue\n" + "North Region,Oslo Office,7\n".repeat(3);
    assertThat(readRows(writeFile(regions))).hasSize(3);
  }

  @Test
  void skipsOrKeepsTheRowOfTypeNames() throws IOException {
    Path file = writeFile("id,site\nUInt32,String\n1,a\n2,b\n3,c\n".repeat(2));
    assertThatThrownBy(() -> readRows(file)).hasMessageContainingAll("line 2", "names of types");
    assertThat(readRows(file, 0, null, LayoutRows.SKIP)).hasSize(6).startsWith(List.of("1", "a"));
    assertThat(readRows(file, 0, null, LayoutRows.KEEP)).hasSize(9);
  }

  @Test
  void refusesARowOfTypeNamesInALaterShard() throws IOException {
    TableSchema schema = TestTables.inferSchema(writeFile("code,site\na,north\n"));
    Path typed = writeFile("code,site\nString,String\nb,south\n");
    assertThatThrownBy(() -> TestTables.readRows(typed, schema))
        .hasMessageContaining("names of types");
  }

  @Test
  void refusesAFileWithRowsInTwoCharacterSets() throws IOException {
    Path file =
        writeBytes("id,city\n1,K\u00c3\u00b6ln\n" + "2,Oslo\n".repeat(100) + "3,K\u00f6ln\n");
    for (int splitBytes : new int[] {16, 1 << 20}) {
      assertThatThrownBy(() ->
              TestTables.readRows(
                  file, TestTables.inferSchema(file), new SplitSizing(1, splitBytes)))
          .hasMessageContainingAll("line 2 has UTF-8 text", "line 103", "--encoding");
    }
    assertThat(readRows(file, 0, "ISO-8859-1", LayoutRows.AUTO)).hasSize(102);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Malm\u00c3", "\u00e6\u009d\u00b1\u00e4", "\"\u00e6\u009d\""})
  void readsUtf8WithACutCharacterOnlyOnRequest(String value) throws IOException {
    Path file = writeBytes("id,city,n\n1,K\u00c3\u00b6ln,5\n2," + value + ",9\n");
    assertThatThrownBy(() -> readRows(file)).hasMessageContainingAll("line 3", "ISO-8859-1");
    assertThat(readRows(file, 0, "ISO-8859-1", LayoutRows.AUTO)).hasSize(2);
  }

  /** Only the meaning of the words distinguishes line 1 from the header {@code city,country}. */
  @Test
  @ExpectedFailure(bug = "K7", message = "but was: [[\"Lima\", \"Peru\"], [\"Cusco\", \"Peru\"]]")
  void keepsAFirstRowOfOrdinaryText() throws IOException {
    assertThat(readRows(writeFile("Oslo,Norway\nLima,Peru\nCusco,Peru\n")))
        .isEqualTo(
            List.of(List.of("Oslo", "Norway"), List.of("Lima", "Peru"), List.of("Cusco", "Peru")));
  }

  /** {@code Yhteensa} is Finnish for total. A city of that name could have the same number. */
  @Test
  @ExpectedFailure(bug = "K8", message = "Expecting code to raise a throwable")
  void refusesAFinalRowOfTotalsWithAnUnknownLabel() throws IOException {
    Path file = writeFile("city,n\nOulu,5\nTurku,9\nYhteensa,14\n");
    assertThatThrownBy(() -> readRows(file)).hasMessageContaining("row of totals");
  }

  /**
   * One name occurs in UTF-8 and in Latin-1, and would count as two values. Its last byte in
   * Latin-1, 0xC9, is also what remains of a UTF-8 character that a database has cut.
   */
  @Test
  void refusesLatin1BesideUtf8AsTheLastLetterOfAField() throws IOException {
    Path file = writeBytes("id,name\n1,JOS\u00c3\u0089\n2,JOS\u00c9\n");
    assertThatThrownBy(() -> readRows(file)).hasMessageContaining("--encoding");
  }

  private static List<List<String>> readRows(Path file) {
    return TestTables.readRows(file, TestTables.inferSchema(file));
  }

  private static List<List<String>> readRows(
      Path file, int footerLineCount, String encoding, LayoutRows layoutRows) {
    InputOptions options =
        new InputOptions(
            ",",
            true,
            0,
            null,
            Quote.AUTO,
            Escape.NONE,
            footerLineCount,
            encoding,
            layoutRows,
            TableOptions.DEFAULT);
    return TestTables.readRows(file, ShardReaders.inferSchema(file, options));
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("table.csv"), text);
  }

  /** Writes each character as one byte. */
  private Path writeBytes(String bytes) throws IOException {
    return Files.writeString(directory.resolve("table.csv"), bytes, StandardCharsets.ISO_8859_1);
  }
}
