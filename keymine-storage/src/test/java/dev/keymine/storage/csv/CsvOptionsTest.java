package dev.keymine.storage.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.storage.SchemaUnion;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.Storage;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.CsvDialect.Escape;
import dev.keymine.storage.spi.CsvDialect.LayoutRows;
import dev.keymine.storage.spi.CsvDialect.Quote;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSchema;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvOptionsTest {
  private static final String[] VALUE_PARTS = {
    "n", "N", "\\", "\\", "\"", "\"", ",", "\n", "\r", "\t", "é", "x".repeat(40)
  };

  @TempDir Path directory;

  @Test
  void readsSparkFormatAtEverySplitSize() throws IOException {
    checkRandomTables(
        createOptions(Quote.DOUBLE, Escape.BACKSLASH, 0, null, LayoutRows.KEEP),
        "",
        value ->
            value.matches("[^\",\r\n]+") && !value.equals("\\N")
                ? value
                : '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"');
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\n", "\\\n"})
  void readsPostgresqlAndMysqlFormatsAtEverySplitSize(String lineFeed) throws IOException {
    checkRandomTables(
        createOptions(Quote.NONE, Escape.BACKSLASH, 0, null, LayoutRows.KEEP),
        "\\N",
        value ->
            value
                .replace("\\", "\\\\")
                .replace(",", "\\,")
                .replace("\t", "\\t")
                .replace("\r", "\\r")
                .replace("\n", lineFeed));
  }

  @Test
  void reportsPhysicalLineAfterEscapedLineBreaks() throws IOException {
    Path file = writeFile("a,b\n1,x\\n\\ny\n2\n");
    InputOptions options = createOptions(Quote.NONE, Escape.BACKSLASH, 0, null, LayoutRows.AUTO);
    assertThatThrownBy(() -> readRows(file, options)).hasMessageContaining("line 3: the row has");
  }

  @Test
  void refusesMultilineFieldOnlyIfWholeFileIsValidWithoutQuoting() throws IOException {
    String ambiguous = "a,b\n" + "1,x\n".repeat(100_000) + "2,\"Main St\nOslo, NO\"\n";
    assertThatThrownBy(() -> readRows(writeFile(ambiguous), InputOptions.DEFAULT))
        .hasMessageContainingAll("line 100002", "--quote none", "--quote double");
    assertThat(
            readRows(
                writeFile(ambiguous),
                createOptions(Quote.DOUBLE, Escape.NONE, 0, null, LayoutRows.AUTO)))
        .hasSize(100_001);
    assertThat(readRows(writeFile(ambiguous + "3,\"y,z\"\n"), InputOptions.DEFAULT))
        .hasSize(100_002);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void skipsFooterWhereverBuffersEnd(String lineBreak) throws IOException {
    InputOptions options = createOptions(Quote.AUTO, Escape.NONE, 3, null, LayoutRows.AUTO);
    int bufferRowCount = (64 << 10) / (3 + lineBreak.length());
    for (int rowCount = bufferRowCount - 8; rowCount < bufferRowCount + 2; rowCount++) {
      String text =
          "a,b\n" + "1,x\n".repeat(rowCount) + "sum,5\n\n\"end" + "\n".repeat(rowCount % 2);
      assertThat(readRows(writeFile(text.replace("\n", lineBreak)), options))
          .hasSize(rowCount)
          .endsWith(List.of("1", "x"));
    }
  }

  @Test
  void skipsPaddingThatSpansSplitsInASnapshotOfAnEarlierRelease() throws IOException {
    Path file = writeFile("a,b\n1,\n2,x\n" + ",\n".repeat(100_000));
    CsvDialect stored =
        new CsvDialect(
            ",",
            true,
            0,
            "",
            Quote.AUTO,
            Escape.NONE,
            0,
            null,
            LayoutRows.AUTO,
            true,
            false,
            false);
    TableSchema schema = new TableSchema(TestTables.inferSchema(file).columns(), stored);
    assertThat(TestTables.readRows(file, schema, new SplitSizing(4, 4096)))
        .containsExactly(Arrays.asList("1", null), List.of("2", "x"));
  }

  @Test
  void keepsRowOfNullsIfEveryColumnIsNullable() throws IOException {
    assertThat(readRows(writeFile("a,b\n1,\n,\n,x\n"), InputOptions.DEFAULT)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,a\n\uFEFF1,b\n", "1\n\uFEFF1\n", "\uFEFF\"1\",a\r\n\uFEFF\"1\",b\r\n"})
  void refusesAByteOrderMarkAtTheStartOfALaterRow(String text) throws IOException {
    Path file = writeFile(text);
    assertThatThrownBy(() -> readRows(file, createHeaderlessOptions(LayoutRows.AUTO)))
        .hasMessageContaining("line 2: the row starts with a byte order mark");
    assertThat(readRows(file, createHeaderlessOptions(LayoutRows.KEEP))).hasSize(2);
  }

  @Test
  void keepsAByteOrderMarkInsideARow() throws IOException {
    Path file = writeFile("\uFEFF1,a\n\"\uFEFF1\",\uFEFFb\n\uFF21,c\n");
    assertThat(readRows(file, createHeaderlessOptions(LayoutRows.AUTO)))
        .containsExactly(List.of("1", "a"), List.of("\uFEFF1", "\uFEFFb"), List.of("\uFF21", "c"));
  }

  private static InputOptions createHeaderlessOptions(LayoutRows layoutRows) {
    return new InputOptions(
        ",", false, 0, null, Quote.AUTO, Escape.NONE, 0, null, layoutRows, TableOptions.DEFAULT);
  }

  @Test
  void skipsOrKeepsLayoutRows() throws IOException {
    Path file = writeFile("id,n\n--,-\n1,-\n,\n\uFEFF\"id\",n\n2,n\n,\n");
    assertThat(readRows(file, createOptions(Quote.AUTO, Escape.NONE, 0, null, LayoutRows.SKIP)))
        .containsExactly(List.of("1", "-"), List.of("2", "n"));
    assertThat(readRows(file, createOptions(Quote.AUTO, Escape.NONE, 0, null, LayoutRows.KEEP)))
        .hasSize(6);
  }

  @Test
  void storedDialectWithoutNewerFieldsReadsEveryRow() throws IOException {
    Path file = writeFile("a,b\n-,-\n\\N,\"x\n2,y\"\na,b\n,\n");
    CsvDialect stored =
        new CsvDialect(",", true, 0, "", null, null, 0, null, null, false, false, false);
    assertThat(
            TestTables.readRows(
                file, new TableSchema(TestTables.inferSchema(file).columns(), stored)))
        .containsExactly(
            List.of("-", "-"),
            List.of("\\N", "x\n2,y"),
            List.of("a", "b"),
            Arrays.asList(null, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"windows-1251", "Shift_JIS", "UTF-16BE"})
  void decodesNamedEncodingAndNoOther(String encoding) throws IOException {
    Path file = directory.resolve("table.csv");
    Files.writeString(file, "город,n\nМосква,1\n", Charset.forName(encoding));
    assertThatThrownBy(() -> TestTables.inferSchema(file)).hasMessageContaining("--encoding");
    assertThat(readRows(file, createEncodingOptions(encoding)))
        .containsExactly(List.of("Москва", "1"));
    assertThatThrownBy(() -> readRows(file, createEncodingOptions("UTF-32BE")))
        .hasMessageContaining("not valid UTF-32BE");
    assertThatThrownBy(() -> readRows(file, createEncodingOptions("ansi?")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void readsUnescapedCarriageReturnsOfMysqlAsText() throws IOException {
    InputOptions options = createOptions(Quote.NONE, Escape.MYSQL, 0, null, LayoutRows.KEEP);
    // No sample of the first rows tells this file from one with CRLF line ends.
    Path file =
        writeFile("a,b\n" + "1,Oulu\r\n".repeat(5000) + "2,Gate\r\\\nOulu\n\r,\\\\\r\n\\\r,\\N\n");
    List<List<String>> expected =
        new ArrayList<>(Collections.nCopies(5000, List.of("1", "Oulu\r")));
    expected.addAll(
        List.of(List.of("2", "Gate\r\nOulu"), List.of("\r", "\\\r"), Arrays.asList("\r", null)));
    TableSchema schema = ShardReaders.inferSchema(file, options);
    for (int splitBytes : new int[] {1, 7, 100, 1 << 20}) {
      assertThat(TestTables.readRows(file, schema, new SplitSizing(1, splitBytes)))
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\r\n", "\r"})
  void readsEscapedTextWithUniformLineEnds(String lineEnd) throws IOException {
    assertThat(
            readRows(
                writeFile("a,b\n1,\\N\n2,x\\r\n".replace("\n", lineEnd)),
                createOptions(Quote.NONE, Escape.BACKSLASH, 0, null, LayoutRows.KEEP)))
        .containsExactly(Arrays.asList("1", null), List.of("2", "x\r"));
  }

  /** MySQL writes neither a carriage return after NULL nor one after its header. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,b\r\n1,x\r\n2,x\n",
        "a,b\r1,x\n2,x,y\n",
        "a,b\r\n1,x\n2,x\r\n",
        "a,b\n1,\\N\r\n2,x\n",
        "a,b\n1,x\n2,\\N\r\n"
      })
  void refusesEscapedTextWithMixedLineEnds(String text) throws IOException {
    Path file = writeFile(text);
    InputOptions options = createOptions(Quote.NONE, Escape.BACKSLASH, 0, null, LayoutRows.KEEP);
    assertThatThrownBy(() -> readRows(file, options))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
        .hasMessageContaining("convert the file to one line end");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b\r1,x\r2,y\n", "a,b\r\n1,x\n2,y\n"})
  void endsTheHeaderOfEscapedTextAtACarriageReturn(String text) throws IOException {
    Path file = writeFile(text);
    TableSchema schema =
        ShardReaders.inferSchema(
            file, createOptions(Quote.NONE, Escape.BACKSLASH, 0, null, LayoutRows.KEEP));
    assertThat(schema.columns()).extracting("name").containsExactly("a", "b");
    assertThat(TestTables.readRows(file, schema))
        .containsExactly(List.of("1", "x"), List.of("2", "y"));
  }

  @ParameterizedTest
  @CsvSource({"false,title", "true,title", "false,C:\\exports\\", "true,C:\\exports\\"})
  void refusesASkippedLineThatEndsInACarriageReturnAboveLineFeeds(boolean hasHeader, String title)
      throws IOException {
    InputOptions options =
        new InputOptions(
            ",",
            hasHeader,
            1,
            null,
            Quote.NONE,
            Escape.BACKSLASH,
            0,
            null,
            LayoutRows.KEEP,
            TableOptions.DEFAULT);
    String body = (hasHeader ? "a,b\n" : "") + "1,x\n2,y\n1,y\n";
    assertThat(readRows(writeFile(title + "\r\n" + body), options)).hasSize(3);
    Path file = writeFile(title + "\r" + body);
    assertThatThrownBy(() -> readRows(file, options))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
        .hasMessageContaining("convert the file to one line end");
  }

  @ParameterizedTest
  @ValueSource(strings = {"end\r3 rows\r", "end\r3 rows", "end\r3 rows\n"})
  void refusesAFooterLineThatEndsInACarriageReturnBelowLineFeeds(String footer) throws IOException {
    InputOptions options = createOptions(Quote.NONE, Escape.BACKSLASH, 2, null, LayoutRows.KEEP);
    String body = "a,b\n1,x\n2,y\n1,z\n";
    assertThat(readRows(writeFile(body + "end\r\n3 rows\r"), options)).hasSize(3);
    assertThat(readRows(writeFile(body.replace('\n', '\r') + footer), options)).hasSize(3);
    Path file = writeFile(body + footer);
    assertThatThrownBy(() -> readRows(file, options))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
        .hasMessageContaining("convert the file to one line end");
  }

  /** MySQL writes the same bytes for values with a carriage return. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,x\r\n2,x\n",
        "1,x\n2,x\r\n",
        "1,x\n2,x\r",
        "1,x\n\r2,x\n",
        "x\ny\rz\n",
        "1,x\r2,y\r3,x\n",
        "1,x\r2,y\n3,x\r4,y\n"
      })
  void refusesACarriageReturnThatCouldEndARow(String text) throws IOException {
    Path file = writeFile(text);
    assertThatThrownBy(() -> readRows(file, createTextOptions(Escape.BACKSLASH, null)))
        .hasMessageContainingAll("convert the file to one line end", "--escape mysql");
    assertThat(readRows(file, createTextOptions(Escape.MYSQL, null)))
        .extracting(row -> String.join(",", row))
        .containsExactly(text.split("\n"));
  }

  @Test
  void refusesMixedLineEndsBelowAHeader() throws IOException {
    Path file = writeFile("a,b\n1,x\r\n2,x\n");
    InputOptions options = createOptions(Quote.NONE, Escape.BACKSLASH, 0, null, LayoutRows.KEEP);
    assertThatThrownBy(() -> readRows(file, options)).hasMessageContaining("--escape mysql");
  }

  @Test
  void readsACarriageReturnThatCannotEndARowAsText() throws IOException {
    assertThat(readRows(writeFile("1,a\r\\\nb\n2,c\n"), createTextOptions(Escape.BACKSLASH, null)))
        .containsExactly(List.of("1", "a\r\nb"), List.of("2", "c"));
  }

  /** Redshift's {@code ESCAPE} writes the first. */
  @ParameterizedTest
  @ValueSource(strings = {"\\\\N", "\\NULL", "n\\\\a\\\\", "\\e"})
  void matchesTheNullValueBeforeEscapesAreDecoded(String token) throws IOException {
    Path file = writeFile("%1$s,%1$sx\n\\\\%1$s,%1$s".formatted(token));
    assertThat(readRows(file, createTextOptions(Escape.BACKSLASH, token)))
        .extracting(row -> row.indexOf(null))
        .containsExactly(0, 1);
  }

  @Test
  void refusesANullValueThatWouldEscapeTheDelimiter() throws IOException {
    Path file = writeFile("1,2\n");
    assertThatThrownBy(() -> readRows(file, createTextOptions(Escape.BACKSLASH, "N\\")))
        .hasMessageContaining("--null-value");
  }

  /** For a text format without a header. */
  private static InputOptions createTextOptions(Escape escape, String nullValue) {
    return new InputOptions(
        ",",
        false,
        0,
        nullValue,
        Quote.NONE,
        escape,
        0,
        null,
        LayoutRows.KEEP,
        TableOptions.DEFAULT);
  }

  @Test
  void readsTheTextOfANullMarkerBeforeACarriageReturn() throws IOException {
    assertThat(
            readRows(
                writeFile("a,b\n1,\\\\N\r\n2,N\r\n3,x\n"),
                createOptions(Quote.NONE, Escape.MYSQL, 0, null, LayoutRows.KEEP)))
        .containsExactly(List.of("1", "\\N\r"), List.of("2", "N\r"), List.of("3", "x"));
  }

  @Test
  void refusesEscapedShardsOfWhichOnlyOneHasCrlfLineEnds() throws IOException {
    Files.writeString(directory.resolve("crlf"), "a,b\n1,x\r\n");
    Files.writeString(directory.resolve("lf"), "a,b\n1,x\n");
    Storage storage = new Storage(DirectoryDataRoot.createConfined(directory), directory, null);
    for (List<String> paths : List.of(List.of("crlf", "lf"), List.of("lf", "crlf"))) {
      assertThatThrownBy(() ->
              SchemaUnion.inferSchema(
                  null,
                  storage,
                  paths.stream().map(ShardFile::ofLocalPath).toList(),
                  createOptions(Quote.NONE, Escape.BACKSLASH, 0, null, LayoutRows.KEEP)))
          .hasMessageContainingAll(paths.getLast() + ":", "carriage return");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b\r\n1,\\N\r\n2,x\r\n\n", "\na,b\n1,\\N\r\n \n2,x\r\n"})
  void ignoresBlankLinesWhenItDecidesTheLineEnds(String text) throws IOException {
    assertThat(
            readRows(
                writeFile(text),
                createOptions(Quote.NONE, Escape.BACKSLASH, 0, null, LayoutRows.KEEP)))
        .containsExactly(Arrays.asList("1", null), List.of("2", "x"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b\n", "a,b\n0,x"})
  void takesTheLineEndsFromTheFirstShardThatHasOneInARow(String firstText) throws IOException {
    Files.writeString(directory.resolve("first"), firstText);
    Path crlfFile = Files.writeString(directory.resolve("crlf"), "a,b\r\n1,\\N\r\n");
    Path lfFile = Files.writeString(directory.resolve("lf"), "a,b\n1,x\ry\n2,x\n");
    SchemaUnion seed = inferEscapedSchema(null, "first");
    SchemaUnion crlfUnion = seed.merge(inferEscapedSchema(seed, "crlf"), false);
    SchemaUnion lfUnion = seed.merge(inferEscapedSchema(seed, "lf"), false);
    assertThat(TestTables.readRows(crlfFile, crlfUnion.schema()))
        .containsExactly(Arrays.asList("1", null));
    assertThat(TestTables.readRows(lfFile, lfUnion.schema()))
        .containsExactly(List.of("1", "x\ry"), List.of("2", "x"));
    assertThatThrownBy(() -> crlfUnion.merge(lfUnion, false))
        .hasMessageContaining("carriage return");
  }

  private SchemaUnion inferEscapedSchema(SchemaUnion seed, String path) {
    return SchemaUnion.inferSchema(
        seed,
        new Storage(DirectoryDataRoot.createConfined(directory), directory, null),
        List.of(ShardFile.ofLocalPath(path)),
        createOptions(Quote.NONE, Escape.BACKSLASH, 0, null, LayoutRows.KEEP));
  }

  private void checkRandomTables(
      InputOptions options, String nullField, UnaryOperator<String> formatter) throws IOException {
    for (int seed = 0; seed < 500; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String lineBreak = random.nextBoolean() ? "\n" : "\r\n";
      List<List<String>> expected = new ArrayList<>();
      StringBuilder text = new StringBuilder("a,b,c\n");
      for (int rowCount = random.nextInt(30); rowCount > 0; rowCount--) {
        List<String> row = Stream.generate(() -> generateValue(random)).limit(3).toList();
        expected.add(row);
        text.append(
                row.stream()
                    .map(value -> value == null ? nullField : formatter.apply(value))
                    .collect(Collectors.joining(",")))
            .append(lineBreak);
      }
      Path file = writeFile(text.toString());
      TableSchema schema = ShardReaders.inferSchema(file, options);
      assertThat(TestTables.readRows(file, schema, new SplitSizing(1, random.nextInt(1, 400))))
          .as("seed=%d", seed)
          .isEqualTo(expected);
    }
  }

  private static String generateValue(SplittableRandom random) {
    return random.nextInt(8) == 0
        ? null
        : random
            .ints(random.nextInt(5), 0, VALUE_PARTS.length)
            .mapToObj(index -> VALUE_PARTS[index])
            .collect(Collectors.joining());
  }

  private static InputOptions createEncodingOptions(String encoding) {
    return createOptions(Quote.AUTO, Escape.NONE, 0, encoding, LayoutRows.AUTO);
  }

  private static InputOptions createOptions(
      Quote quote, Escape escape, int footerLineCount, String encoding, LayoutRows layoutRows) {
    return new InputOptions(
        ",",
        true,
        0,
        null,
        quote,
        escape,
        footerLineCount,
        encoding,
        layoutRows,
        TableOptions.DEFAULT);
  }

  private static List<List<String>> readRows(Path file, InputOptions options) {
    return TestTables.readRows(file, ShardReaders.inferSchema(file, options));
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("table.csv"), text);
  }
}
