package dev.keymine.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.hardwood.metadata.FieldPath;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.ColumnSchema;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.file.LocalFile;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What a footer says beyond the plain types of its columns. */
class ParquetFooterTest {
  private static final Path FIXTURES = Path.of("src/test/resources/footers");
  private static final String VARIANT = "{'value': 'a'::BLOB, 'metadata': 'b'::BLOB}";

  @TempDir Path directory;

  @Test
  void takesOnlyTheGroupsThatSparkDeclaresForVariants() throws SQLException {
    Path file =
        writeSparkFile(
            "%1$s a, {'b': %1$s, 'variant': %1$s} s".formatted(VARIANT),
            "{'name':'a','type':'variant'},{'name':'s','type':{'type':'struct','fields':[{'name':'b','type':'variant'}]}}");
    assertThat(TestTables.inferSchema(file).columns())
        .extracting(column -> column.name() + " " + column.type())
        .containsExactly(
            "a nested", "s.b nested", "s.variant.value binary", "s.variant.metadata binary");
  }

  @ParameterizedTest
  @CsvSource({
    "spark.UTF8_LCASE,true",
    "icu.UNICODE_CI,true",
    "spark.UTF8_BINARY_RTRIM,true",
    "spark.UTF8_BINARY,false"
  })
  void marksTextWithACollationAsUnsupported(String collation, boolean expected)
      throws SQLException {
    Path file = writeCollatedFile(collation);
    TableSchema schema = TestTables.inferSchema(file);
    assertThat(schema.columns())
        .extracting(TableColumn::hasCollation)
        .containsExactly(false, expected);
    try (ShardReader reader = ShardReaders.open(file, schema)) {
      List<String> listedValues = new ArrayList<>();
      reader.readSplit().parse(batch -> listedValues.add(batch.formatValue(1, 0)));
      assertThat(listedValues).containsExactly("Ann");
    }
  }

  @Test
  void keepsACollationThatOnlyOneFileHas() throws SQLException {
    TableColumn plain = new TableColumn("s.name", DataType.TEXT, null);
    TableColumn collated =
        TestTables.inferSchema(writeCollatedFile("spark.UTF8_LCASE")).columns().getLast();
    assertThat(ParquetSchemas.mergeColumns(plain, collated, "b")).isEqualTo(collated);
    assertThat(ParquetSchemas.mergeColumns(collated, plain, "b")).isEqualTo(collated);
  }

  @ParameterizedTest
  @CsvSource({"false,false,0", "true,false,0", "false,true,392"})
  void rebasesTheInt96OfHiveWhateverItsDates(
      String proleptic, String legacyZones, long expectedZoneShiftSeconds) {
    ColumnSchema column = createColumn(PhysicalType.INT96, null, null);
    LegacyCalendar calendar =
        LegacyCalendar.findCalendar(
            Map.of(
                "writer.date.proleptic", proleptic,
                "writer.zone.conversion.legacy", legacyZones,
                "writer.time.zone", "Europe/Berlin"),
            column,
            ParquetTypes.getType(column));
    // 1500-01-10T12:00Z is the Julian 1500-01-01.
    assertThat(calendar.computeShiftSeconds(-14_830_948_800L))
        .isEqualTo(-9 * 86_400 + expectedZoneShiftSeconds);
  }

  static Stream<Arguments> listInvalidAnnotations() {
    PhysicalType fixed = PhysicalType.FIXED_LEN_BYTE_ARRAY;
    LogicalType.TimeUnit micros = LogicalType.TimeUnit.MICROS;
    return Stream.of(
        Arguments.of(new LogicalType.UuidType(), PhysicalType.INT32, null),
        Arguments.of(new LogicalType.UuidType(), fixed, 8),
        Arguments.of(new LogicalType.Float16Type(), fixed, 4),
        Arguments.of(new LogicalType.IntervalType(), PhysicalType.BYTE_ARRAY, null),
        Arguments.of(new LogicalType.StringType(), PhysicalType.INT64, null),
        Arguments.of(new LogicalType.DateType(), PhysicalType.BYTE_ARRAY, null),
        Arguments.of(new LogicalType.IntType(64, false), PhysicalType.DOUBLE, null),
        Arguments.of(new LogicalType.DecimalType(2, 2), PhysicalType.FLOAT, null),
        Arguments.of(new LogicalType.TimeType(false, micros), PhysicalType.INT32, null),
        Arguments.of(new LogicalType.TimestampType(false, micros), PhysicalType.INT96, null));
  }

  @ParameterizedTest
  @MethodSource("listInvalidAnnotations")
  void ignoresAnInvalidAnnotation(LogicalType annotation, PhysicalType type, Integer length) {
    assertThat(ParquetTypes.dropInvalidAnnotation(createColumn(type, length, annotation)))
        .isEqualTo(createColumn(type, length, null));
  }

  @Test
  void readsFourBytesThatAreAnnotatedAsFloat16() {
    Path file = FIXTURES.resolve("float16-on-four-bytes.parquet");
    TableSchema schema = TestTables.inferSchema(file);
    assertThat(TestTables.readRepresentations(file, schema))
        .containsExactly(List.of("ab01"), List.of("ab02"));
  }

  /** The columns are doubles: {@code a} has only NULLs, and {@code b} ends with a value. */
  @Test
  void findsAColumnWithoutValuesInAFileWithoutStatistics() {
    Path file = FIXTURES.resolve("no-statistics.parquet");
    ParquetSchemas.Description description = ParquetSchemas.describeFile(new LocalFile(file));
    assertThat(description.valuelessNames()).containsExactly("a");
    TableColumn first = description.schema().columns().getFirst();
    TableColumn second = description.schema().columns().getLast();
    assertThat(
            TestTables.readRows(
                file, TableSchema.ofParquet(List.of(first.withType(DataType.TEXT), second))))
        .endsWith(Arrays.asList(null, "0.5"));
    assertThatThrownBy(() ->
            TestTables.readRows(
                file, TableSchema.ofParquet(List.of(first, second.withType(DataType.TEXT)))))
        .hasMessageContaining("column 'b' is double, expected text");
  }

  /** Spark 4.1.1 wrote the file without shredding, so {@code value} precedes {@code metadata}. */
  @Test
  void describesAFileWithAnAnnotatedVariantOfSpark() {
    assertThat(TestTables.inferSchema(FIXTURES.resolve("spark-variant.parquet")).columns())
        .extracting(TableColumn::name, column -> column.unsupportedReason() != null)
        .containsExactly(tuple("id", false), tuple("v", true));
  }

  private static ColumnSchema createColumn(
      PhysicalType type, Integer length, LogicalType annotation) {
    return new ColumnSchema(
        new FieldPath(List.of("v")), type, RepetitionType.OPTIONAL, length, 0, 1, 0, annotation);
  }

  private Path writeCollatedFile(String collation) throws SQLException {
    return writeSparkFile(
        "'x' AS name, {'name': 'Ann'} s",
        "{'name':'s','type':{'type':'struct','fields':[{'name':'name','type':'string','metadata':{'__COLLATIONS':{'name':'%s'}}}]}}"
            .formatted(collation));
  }

  private Path writeSparkFile(String selectList, String fields) throws SQLException {
    Path file = directory.resolve("table.parquet");
    String schema = ("{'type':'struct','fields':[" + fields + "]}").replace('\'', '"');
    TestTables.writeParquet(
        file,
        "SELECT " + selectList,
        ", KV_METADATA {'org.apache.spark.sql.parquet.row.metadata': '" + schema + "'}");
    return file;
  }
}
