package dev.keymine.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.SchemaUnion;
import dev.keymine.storage.ShardChecksums;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.Storage;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.file.LocalFile;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DeleteFile;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.testsupport.Prerequisites;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetShardReaderTest {
  private static Connection duckDb;

  @TempDir Path directory;

  @BeforeAll
  static void openDuckDb() throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("autoinstall_known_extensions", "false");
    properties.setProperty("threads", "2");
    duckDb = DriverManager.getConnection("jdbc:duckdb:", properties);
  }

  @AfterAll
  static void closeDuckDb() throws SQLException {
    duckDb.close();
  }

  @TestFactory
  Stream<DynamicTest> matchesDuckDbOnPublicFiles() {
    Path datasets = Path.of(System.getProperty("keymine.root"), "../shared/datasets/parquet");
    Prerequisites.requireDataset(datasets);
    return compareDirectory(datasets);
  }

  @TestFactory
  Stream<DynamicTest> matchesDuckDbWhereBlocksSpanPagesAndEncodings() {
    return compareDirectory(Path.of("src/test/resources/pages"));
  }

  private static Stream<DynamicTest> compareDirectory(Path datasets) {
    List<String> files = DirectoryDataRoot.createUnconfined().listFiles(datasets + "/*.parquet");
    assertThat(files).isNotEmpty();
    return files.stream()
        .map(Path::of)
        .map(file ->
            DynamicTest.dynamicTest(file.getFileName().toString(), () -> compareWithDuckDb(file)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMPRESSION snappy",
        "COMPRESSION zstd, PARQUET_VERSION v2",
        "COMPRESSION lz4_raw, ROW_GROUP_SIZE 4096",
        "COMPRESSION gzip",
        "COMPRESSION brotli"
      })
  void matchesDuckDbWhereSplitsSharePages(String options) throws SQLException {
    compareWithDuckDb(
        writeParquet(
            "table",
            """
            SELECT i, (i % 7)::UTINYINT tiny, (4294967295 - i)::UINTEGER unsigned, hash(i) huge, i % 3 = 0 flag,
              CASE WHEN i % 5 > 0 THEN 'v' || i END sparse, repeat('x', 300 * (i % 3)) repeated,
              (i / 8 - 99)::DECIMAL(9, 3) narrow, (i * 1e15 - 1e18)::DECIMAL(38, 4) wide, i / 7 ratio,
              CASE WHEN i % 4 > 0 THEN (i / 3)::FLOAT END single, DATE '1960-01-01' + i::INTEGER calendar_day,
              TIMESTAMP '1969-12-31' + to_microseconds(i * 77777777) instant, md5(i::TEXT)::UUID id
            FROM range(13000) t(i)\
            """,
            options));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          -5::TINYINT | -5::BIGINT | int64 | -5
          7::UBIGINT | 7::INTEGER | decimal(20,0) | 7
          18446744073709551615::UBIGINT | 18446744073709551615::DECIMAL(22,1) | decimal(22,1) | 18446744073709551615.0
          -1.5::DECIMAL(4,1) | -1.5::DECIMAL(12,3) | decimal(12,3) | -1.500
          -1.28::DECIMAL(4,2) | -1.28::DECIMAL(30,2) | decimal(30,2) | -1.28
          0.5::FLOAT | 0.5::DOUBLE | double | 0.5
          3::BIGINT | 3::DOUBLE | double | 3.0
          9223372036854775808::UBIGINT | 9223372036854775808::DOUBLE | double | 9.223372036854776E18
          -3::DECIMAL(20,0) | -3::FLOAT | double | -3.0
          '-0.0'::DOUBLE | 0::DOUBLE | double | 0.0
          '-0.0'::FLOAT | 0::FLOAT | float | 0.0
          'nan'::DOUBLE | -('nan'::DOUBLE) | double | NaN
          '1969-01-02 03:04:05.6'::TIMESTAMP_MS | '1969-01-02 03:04:05.6'::TIMESTAMP_NS | wide_timestamp | 1969-01-02T03:04:05.6
          TIME '03:04:05.25' | TIME '03:04:05.25' | time(6) | 03:04:05.25
          'abc' | 'abc'::BLOB | binary | abc
          """)
  void comparesDifferentTypesByValue(
      String firstValue, String secondValue, String expectedType, String expectedText)
      throws SQLException {
    Path first = writeParquet("first", "SELECT " + firstValue + " a, 1 b", "");
    Path second = writeParquet("second", "SELECT 1 b, " + secondValue + " a", "");
    TableSchema schema = mergeSchemas(first, second);
    assertThat(schema.columns().getFirst().type()).hasToString(expectedType);
    assertThat(TestTables.readRepresentations(first, schema))
        .isEqualTo(TestTables.readRepresentations(second, schema));
    assertThat(TestTables.readRows(first, schema)).containsExactly(List.of(expectedText, "1"));
  }

  @Test
  void marksNestedAndIncomparableColumnsUnsupported() throws SQLException {
    Path first = writeParquet("first", "SELECT [1, 2] a, 1 b, 1.5::DECIMAL(3,1) c, 'x' d", "");
    Path second = writeParquet("second", "SELECT [3] a, '1' b, 1.5::DOUBLE c, 'y' d", "");
    TableSchema schema = mergeSchemas(first, second);
    assertThat(schema.columns())
        .extracting(column -> column.type().toString())
        .containsExactly("nested", "mixed", "mixed", "text");
    assertThat(TestTables.readRows(second, schema)).containsExactly(List.of("y"));
  }

  @Test
  void readsStructFieldsAsColumns() throws SQLException {
    Path file =
        writeParquet(
            "struct",
            "FROM (VALUES ({b: 1, c: {d: 'x'}, e: [1]}, 7), ({b: NULL, c: NULL, e: []}, 8), (NULL, 9)) t(a, f)",
            "");
    TableSchema schema = TestTables.inferSchema(file);
    assertThat(schema.listNames()).containsExactly("a.b", "a.c.d", "a.e", "f");
    assertThat(TestTables.readRows(file, schema))
        .containsExactly(
            List.of("1", "x", "7"), Arrays.asList(null, null, "8"), Arrays.asList(null, null, "9"));

    // Release 0.1.0 stored a struct as one unsupported column.
    TableSchema stored =
        TableSchema.ofParquet(
            List.of(
                new TableColumn("a", DataType.NESTED, "it is a struct"),
                new TableColumn("f", DataType.INT64, null)));
    assertThat(TestTables.readRows(file, stored))
        .containsExactly(List.of("7"), List.of("8"), List.of("9"));
  }

  @Test
  void readsEveryRowOnceFromTheRangesOfAFileAndDeletesByTheIndexInTheFile() throws SQLException {
    Path file =
        writeParquet(
            "ranges", "SELECT i, md5(i::TEXT) h FROM range(20000) t(i)", "ROW_GROUP_SIZE 2048");
    Path deletes =
        writeParquet(
            "deletes",
            "SELECT 'data' file_path, i * 1000 pos FROM range(20) t(i) UNION ALL SELECT 'other', 5",
            "");
    TableSchema schema = TestTables.inferSchema(file);
    Storage storage = new Storage(DirectoryDataRoot.createUnconfined(), directory, null);
    DeleteFile delete =
        new DeleteFile(
            DeleteFile.Kind.POSITIONS, storage.getFile(deletes.toString()), 0, "data", List.of());
    ShardFile whole =
        new ShardFile(
            storage.getFile(file.toString()), 0, Long.MAX_VALUE, List.of(), List.of(delete), null);
    List<ShardFile> parts = RowGroups.divideFile(storage.openFile(whole), whole, 100_000);
    List<String> values = new ArrayList<>();
    Set<String> checksums = new HashSet<>();
    long sizeBytes = 0;
    for (ShardFile part : parts) {
      ShardReader reader = ShardReaders.openShard(storage, part, schema, SplitSizing.DEFAULT);
      TestTables.readRows(reader, schema).forEach(row -> values.add(row.getFirst()));
      checksums.add(reader.getChecksum());
      sizeBytes += reader.getSizeBytes();
    }
    assertThat(checksums).hasSizeGreaterThan(3).hasSameSizeAs(parts);
    assertThat(sizeBytes).isEqualTo(whole.file().sizeBytes());
    assertThat(values)
        .isEqualTo(
            IntStream.range(0, 20_000)
                .filter(i -> i % 1000 != 0)
                .mapToObj(String::valueOf)
                .toList());
  }

  @Test
  void refusesIntegerThatNoDoubleEquals() throws SQLException {
    Path first = writeParquet("first", "SELECT 9007199254740993 a", "");
    TableSchema schema = mergeSchemas(first, writeParquet("second", "SELECT 1::DOUBLE a", ""));
    assertThatThrownBy(() -> TestTables.readRows(first, schema))
        .hasMessageContainingAll("column 'a'", "9007199254740993");
  }

  @Test
  void refusesShardWithOtherColumns() throws SQLException {
    Path first = writeParquet("first", "SELECT 1 a, 2 b", "");
    Path second = writeParquet("second", "SELECT 1 a, 2 c", "");
    assertThatThrownBy(() -> TestTables.readRows(second, TestTables.inferSchema(first)))
        .hasMessageContaining("missing: 'b'; unexpected: 'c'");
    assertThat(mergeSchemas(first, second).columns())
        .extracting(column -> column.unsupportedReason() == null)
        .containsExactly(true, false, false);
  }

  @Test
  void detectsEditOfABlockThatWasNotYetRead() throws SQLException, IOException {
    Path file =
        writeParquet(
            "table",
            "SELECT hash(i) a FROM range(100000) t(i)",
            "COMPRESSION uncompressed, ROW_GROUP_SIZE 20480");
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    TableSchema schema = TestTables.inferSchema(file);
    ShardReader reader = ShardReaders.open(file, schema);
    reader.readSplit().parse(batch -> batch.getColumn(0));
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length * 3 / 4]++;
    Files.write(file, bytes);
    assertThatThrownBy(() -> TestTables.readRows(reader, schema))
        .hasFieldOrPropertyWithValue("code", ErrorCode.SHARD_UNAVAILABLE)
        .hasMessageContaining("changed while it was read");
  }

  @Test
  void reusesAChecksumOnlyForBlocksThatAreUnchanged() throws SQLException, IOException {
    Path file =
        writeParquet(
            "table",
            "SELECT hash(i) a, hash(-i) b FROM range(100000) t(i)",
            "COMPRESSION uncompressed");
    DataFile intact = new LocalFile(file);
    TableSchema schema = TestTables.inferSchema(file);
    String checksum = readColumn(intact, schema, 0, "");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length * 3 / 4]++;
    DataFile corrupt = replaceBytes(intact, bytes);

    assertThat(readColumn(corrupt, schema, 0, checksum)).isEqualTo(checksum);
    assertThatThrownBy(() -> readColumn(corrupt, schema, 1, checksum))
        .hasFieldOrPropertyWithValue("code", ErrorCode.SHARD_UNAVAILABLE);
    assertThat(readColumn(corrupt, schema, 0, checksum)).isNotEqualTo(checksum);

    assertThat(readColumn(intact, schema, 0, checksum)).isEqualTo(checksum);
    FileTime modifiedTime = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(Files.write(file, bytes), modifiedTime);
    assertThat(readColumn(intact, schema, 0, checksum)).isNotEqualTo(checksum);
  }

  @Test
  void finishesACachedChecksumWithoutReadingTheRowGroups() throws SQLException, IOException {
    Path file =
        writeParquet(
            "table",
            "SELECT hash(i) a FROM range(100000) t(i)",
            "COMPRESSION uncompressed, ROW_GROUP_SIZE 10000");
    DataFile intact = new LocalFile(file);
    TableSchema schema = TestTables.inferSchema(file);
    String checksum = readColumn(intact, schema, 0, "");
    byte[] bytes = Files.readAllBytes(file);
    Arrays.fill(bytes, bytes.length / 4, bytes.length * 3 / 4, (byte) 0);
    DataFile corrupt = replaceBytes(intact, bytes);

    assertThat(skipRows(intact, schema, "")).isEqualTo(checksum);
    assertThat(skipRows(corrupt, schema, checksum)).isEqualTo(checksum);
    assertThat(skipRows(corrupt, schema, "")).isNotEqualTo(checksum);
  }

  /** Returns {@code file} on a disk that returns {@code bytes}, with unchanged attributes. */
  private DataFile replaceBytes(DataFile file, byte[] bytes) throws IOException {
    DataFile copy = new LocalFile(Files.write(directory.resolve("copy"), bytes));
    return (DataFile)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {DataFile.class},
            (_, method, arguments) ->
                method.invoke(method.getName().equals("openChannel") ? copy : file, arguments));
  }

  private static String skipRows(DataFile file, TableSchema schema, String expectedChecksum) {
    try (ShardReader reader = openReader(file, schema, expectedChecksum)) {
      return ShardChecksums.finishChecksum(reader);
    }
  }

  private static ShardReader openReader(
      DataFile file, TableSchema schema, String expectedChecksum) {
    ShardReader reader =
        new ParquetShardReader(
            file, ShardFile.ofLocalPath("table"), schema.columns(), SplitSizing.DEFAULT);
    reader.expectChecksum(expectedChecksum);
    return reader;
  }

  /** Decodes one column, and returns the file's checksum. */
  private static String readColumn(
      DataFile file, TableSchema schema, int columnIndex, String expectedChecksum) {
    try (ShardReader reader = openReader(file, schema, expectedChecksum)) {
      for (ShardReader.Split split; (split = reader.readSplit()) != null; ) {
        split.parse(batch -> batch.getColumn(columnIndex));
      }
      return reader.getChecksum();
    }
  }

  @Test
  void detectsChangeBetweenChecksumAndDecoding() throws SQLException, IOException {
    Path file =
        writeParquet("table", "SELECT hash(i) a FROM range(100) t(i)", "COMPRESSION uncompressed");
    try (ShardReader reader = ShardReaders.open(file, TestTables.inferSchema(file))) {
      ShardReader.Split split = reader.readSplit();
      byte[] bytes = Files.readAllBytes(file);
      bytes[200]++;
      Files.write(file, bytes);
      assertThatThrownBy(() -> split.parse(batch -> batch.getColumn(0)))
          .hasFieldOrPropertyWithValue("code", ErrorCode.SHARD_UNAVAILABLE);
    }
  }

  @Test
  void reportsCorruptionAsInvalidInput() throws SQLException, IOException {
    Path file = writeParquet("table", "SELECT i, 'v' || i % 3 b FROM range(50) t(i)", "");
    byte[] original = Files.readAllBytes(file);
    TableSchema schema = TestTables.inferSchema(file);
    int failureCount = 0;
    for (int seed = 0; seed < 1000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] bytes = original.clone();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      Files.write(file, bytes);
      try {
        assertThat(TestTables.readRows(file, schema)).as("seed=%d", seed).hasSize(50);
      } catch (KeymineException e) {
        assertThat(e.getCode())
            .as("seed=%d: %s", seed, e)
            .isIn(ErrorCode.INVALID_INPUT, ErrorCode.LIMIT_EXCEEDED);
        failureCount++;
      }
    }
    assertThat(failureCount).isPositive();
  }

  @Test
  void readsBitPackedLevelsFromTheMostSignificantBit() {
    // The levels start with the byte 0x7f.
    Path file = Path.of("src/test/resources/bitpacked-first-null.parquet");
    assertThat(TestTables.readRows(file, TestTables.inferSchema(file)))
        .extracting(List::getFirst)
        .hasSize(40)
        .startsWith(null, "0", "1")
        .endsWith("38");
  }

  private static TableSchema mergeSchemas(Path first, Path second) {
    return new SchemaUnion(TestTables.inferSchema(first), "first")
        .merge(new SchemaUnion(TestTables.inferSchema(second), "second"), false)
        .schema();
  }

  private Path writeParquet(String name, String query, String options) throws SQLException {
    Path file = directory.resolve(name + ".parquet");
    try (Statement statement = duckDb.createStatement()) {
      statement.execute(
          "COPY (%s) TO '%s' (FORMAT parquet%s)"
              .formatted(query, file, options.isEmpty() ? "" : ", " + options));
    }
    return file;
  }

  private static void compareWithDuckDb(Path file) throws SQLException {
    TableSchema schema = TestTables.inferSchema(file);
    List<List<String>> rows = TestTables.readRows(file, schema, new SplitSizing(8, 1 << 20));
    List<List<Object>> representations = TestTables.readRepresentations(file, schema);
    for (int blockRowCount : new int[] {37, 1000}) {
      ShardReader reader = ShardReaders.open(file, schema, new SplitSizing(8, 64 << 10));
      assertThat(TestTables.readInBlocks(reader, schema, blockRowCount)).isEqualTo(representations);
    }
    assertThat(queryColumn(file, "1")).hasSameSizeAs(rows);
    List<TableColumn> columns =
        schema.columns().stream().filter(column -> column.unsupportedReason() == null).toList();
    for (int i = 0; i < columns.size(); i++) {
      int columnIndex = i;
      // DuckDB cannot decode every byte-stream-split column; that file has a plain copy of each.
      String name =
          '"'
              + columns.get(i).name().replace("_byte_stream_split", "_plain").replace(".", "\".\"")
              + '"';
      String type = columns.get(i).type().toString();
      List<Object> values = representations.stream().map(row -> row.get(columnIndex)).toList();
      assertThat(queryColumn(file, "count(DISTINCT " + name + ")"))
          .as(name)
          .containsExactly(
              String.valueOf(values.stream().filter(Objects::nonNull).distinct().count()));
      if (type.equals("binary")) {
        assertThat(
                values.stream()
                    .map(value -> value == null ? null : formatHex((String) value))
                    .toList())
            .as(name)
            .isEqualTo(queryColumn(file, "hex(" + name + ")"));
        continue;
      }
      boolean timestamp = type.contains("timestamp");
      List<String> actual =
          rows.stream()
              .map(row -> row.get(columnIndex))
              .map(text -> timestamp ? convertToMicros(text) : text)
              .toList();
      List<String> expected = queryColumn(file, timestamp ? "epoch_us(" + name + ")" : name);
      if (file.endsWith("int96_from_spark.parquet")) {
        // The last value overflowed in the writer. Wrapped at 64 bits it is a date in the year
        // 290,000.
        expected.set(expected.size() - 1, "9089380393200000000");
      }
      assertThat(normalizeNumbers(actual, type))
          .as(name)
          .isEqualTo(normalizeNumbers(expected, type));
    }
  }

  private static String formatHex(String bytes) {
    return HexFormat.of().withUpperCase().formatHex(bytes.getBytes(StandardCharsets.ISO_8859_1));
  }

  private static String convertToMicros(String text) {
    if (text == null) {
      return null;
    }
    LocalDateTime value = LocalDateTime.parse(text.replace("Z", ""));
    return Long.toString(value.toEpochSecond(ZoneOffset.UTC) * 1_000_000 + value.getNano() / 1000);
  }

  private static List<Object> normalizeNumbers(List<String> texts, String type) {
    Function<String, Object> parser =
        switch (type.replaceAll("\\(.*", "")) {
          case "float", "float16" -> text -> Float.parseFloat(text.replace("nan", "NaN")) + 0.0f;
          case "double" -> text -> Double.parseDouble(text.replace("nan", "NaN")) + 0.0;
          case "decimal" -> BigDecimal::new;
          default -> text -> text;
        };
    return texts.stream().map(text -> text == null ? null : parser.apply(text)).toList();
  }

  private static List<String> queryColumn(Path file, String expression) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = duckDb.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT (%s)::TEXT FROM read_parquet('%s')".formatted(expression, file))) {
      while (result.next()) {
        values.add(result.getString(1));
      }
    }
    return values;
  }
}
