import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.EqualityDeleteWriter;
import org.apache.iceberg.encryption.EncryptedFiles;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.iceberg.types.Types;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Writes Delta and Iceberg tables with Spark, and beside each the rows that Spark reads from some of
 * its versions, as {@code expected/TABLE.VERSION.csv}. See README.md.
 */
public final class WriteLakeFixtures {
  private static final String ROWS =
      """
      SELECT CAST(id AS INT) AS id, CONCAT('n', id %% 7) AS name, CAST(id %% 5 / 10 AS FLOAT) AS weight,
        CAST(id %% 9 / 4 AS DECIMAL(6, 2)) AS price,
        IF(id %% 6 = 0, NULL, NAMED_STRUCT('city', IF(id %% 4 = 1, NULL, CONCAT('c', id %% 3)),
          'geo', NAMED_STRUCT('zone', CAST(id %% 3 AS INT)))) AS address,
        ARRAY(id) AS tags,
        ELT(CAST(id %% 3 AS INT) + 1, 'north', 'a/b 100%%+x', NULL) AS region
      FROM RANGE(%d, %d, 1, 1)""";
  private static final String COLUMNS =
      "(id INT, name STRING, weight FLOAT, price DECIMAL(6, 2),"
          + " address STRUCT<city: STRING, geo: STRUCT<zone: INT>>, tags ARRAY<BIGINT>, region STRING)";
  private static final String TYPED_ROWS =
      """
      SELECT id, CAST(id % 2 - 1 AS INT) AS i, DATE_ADD(DATE'2026-03-01', CAST(id % 2 AS INT)) AS day,
        IF(id % 3 = 0, NULL, TIMESTAMP'2026-03-01 10:00:00.123456') AS instant,
        TIMESTAMP_NTZ'2026-03-01 11:30:00' AS wall_time, id % 2 = 0 AS flag,
        CAST(id % 2 - 0.25 AS DECIMAL(5, 2)) AS small, CAST(id % 2 - 0.5 AS DECIMAL(30, 4)) AS large,
        CAST(id % 2 + 0.1 AS DOUBLE) AS ratio
      FROM RANGE(0, 8, 1, 1)""";
  private static final String TYPED_PARTITIONS =
      " PARTITIONED BY (i, day, instant, wall_time, flag, small, large, ratio)";

  private static SparkSession spark;
  private static Path root;

  public static void main(String[] arguments) throws Exception {
    root = Path.of(arguments[0]);
    Files.createDirectories(root.resolve("expected"));
    spark =
        SparkSession.builder()
            .master("local[1]")
            .config("spark.ui.enabled", false)
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.driver.bindAddress", "127.0.0.1")
            .config("spark.sql.shuffle.partitions", 1)
            .config("spark.databricks.delta.snapshotPartitions", 1)
            .config("spark.sql.session.timeZone", "UTC")
            .config("spark.sql.datetime.java8API.enabled", true)
            .config("spark.sql.iceberg.vectorization.enabled", false)
            .config(
                "spark.sql.extensions",
                "io.delta.sql.DeltaSparkSessionExtension,org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions")
            .config("spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
            .config("spark.sql.catalog.lake", "org.apache.iceberg.spark.SparkCatalog")
            .config("spark.sql.catalog.lake.type", "hadoop")
            .config("spark.sql.catalog.lake.warehouse", root.toString())
            .getOrCreate();
    writeDeltaHistory();
    writeDeltaTypes();
    writeDeltaWidened();
    writeIcebergTypes();
    writeIcebergHistory();
    writeIcebergVectors();
    writeIcebergMigrated();
    spark.stop();
  }

  private static void writeDeltaHistory() throws IOException {
    String table = "delta.`" + root.resolve("delta_history") + "`";
    spark.sql(
        "CREATE TABLE " + table + COLUMNS + " USING delta PARTITIONED BY (region) TBLPROPERTIES ("
            + "'delta.enableDeletionVectors' = true, 'delta.checkpointInterval' = 5, 'delta.enableTypeWidening' = true)");
    spark.sql("INSERT INTO " + table + " " + ROWS.formatted(100, 110));
    saveDeltaRows("delta_history");
    spark.sql("INSERT OVERWRITE " + table + " " + ROWS.formatted(0, 40));
    spark.sql("DELETE FROM " + table + " WHERE id % 8 = 1");
    saveDeltaRows("delta_history");
    spark.sql("ALTER TABLE " + table + " SET TBLPROPERTIES ('delta.columnMapping.mode' = 'name')");
    spark.sql("UPDATE " + table + " SET name = 'updated' WHERE id IN (3, 6)");
    saveDeltaRows("delta_history");
    changeSchema(table, "name");
    spark.sql("ALTER TABLE " + table + " RENAME COLUMN region TO area");
    spark.sql(
        "INSERT INTO " + table + " (id, weight, price, area, name)"
            + " VALUES (5000000000, 0.1, 1.25, 'north', 'new')");
    saveDeltaRows("delta_history");
    spark.sql(
        "INSERT INTO " + table + " (id, weight, price, area, name) VALUES (41, 0.5, 2, 'south', 'appended')");
    saveDeltaRows("delta_history");
  }

  private static void writeDeltaTypes() throws IOException {
    String table = "delta.`" + root.resolve("delta_types") + "`";
    spark.sql(
        "CREATE TABLE " + table + " USING delta" + TYPED_PARTITIONS + " TBLPROPERTIES ("
            + "'delta.columnMapping.mode' = 'id', 'delta.checkpointPolicy' = 'v2', 'delta.checkpointInterval' = 1,"
            + " 'delta.enableDeletionVectors' = true) AS " + TYPED_ROWS);
    spark.sql("DELETE FROM " + table + " WHERE id IN (1, 4)");
    saveDeltaRows("delta_types");
  }

  /** The files store the timestamps, as INT96, and their types are older than the table's. */
  private static void writeDeltaWidened() throws IOException {
    String table = "delta.`" + root.resolve("delta_widened") + "`";
    spark.sql(
        "CREATE TABLE " + table + " USING delta TBLPROPERTIES ('delta.enableTypeWidening' = true,"
            + " 'delta.feature.timestampNtz' = 'supported') AS SELECT *, i AS j FROM (" + TYPED_ROWS + ")");
    for (String change :
        List.of("id TYPE DECIMAL(22, 2)", "i TYPE DOUBLE", "j TYPE DECIMAL(12, 2)", "day TYPE TIMESTAMP_NTZ", "small TYPE DECIMAL(7, 4)")) {
      spark.sql("ALTER TABLE " + table + " ALTER COLUMN " + change);
    }
    spark.sql("INSERT INTO " + table + " SELECT * FROM " + table + " WHERE id < 3");
    saveDeltaRows("delta_widened");
  }

  /** Later files store the values that earlier ones have as partitions. */
  private static void writeIcebergTypes() throws Exception {
    String name = "iceberg_types";
    String rows = "SELECT *, instant + MAKE_INTERVAL(0, CAST(id AS INT)) AS created FROM (" + TYPED_ROWS + ")";
    spark.sql(
        "CREATE TABLE lake." + name + " USING iceberg" + TYPED_PARTITIONS.replace(")", ", months(created))") + " AS " + rows);
    for (String column : List.of("instant", "wall_time", "small", "large", "ratio", "flag")) {
      spark.sql("ALTER TABLE lake." + name + " DROP PARTITION FIELD " + column);
    }
    spark.sql("INSERT INTO lake." + name + " " + rows + " WHERE id < 2");
    saveIcebergRows(name);
  }

  /** Drops, adds, renames and widens columns. */
  private static void changeSchema(String table, String addedName) {
    for (String change :
        List.of(
            "DROP COLUMN name",
            "ADD COLUMNS (" + addedName + " STRING, address.street STRING)",
            "RENAME COLUMN address.city TO town",
            "ALTER COLUMN id TYPE BIGINT",
            "ALTER COLUMN weight TYPE DOUBLE",
            "ALTER COLUMN price TYPE DECIMAL(24, 2)")) {
      spark.sql("ALTER TABLE " + table + " " + change);
    }
  }

  private static void writeIcebergHistory() throws Exception {
    String name = "iceberg_history";
    String table = createIcebergTable(name, 2);
    spark.sql("INSERT INTO " + table + " " + ROWS.formatted(100, 110));
    saveIcebergRows(name);
    spark.sql("INSERT OVERWRITE " + table + " " + ROWS.formatted(0, 40));
    spark.sql("DELETE FROM " + table + " WHERE id % 8 = 1");
    saveIcebergRows(name);
    deleteByEquality(name, "north", List.of("id"), List.of(List.of(3), List.of(4), List.of(12)));
    spark.sql("ALTER TABLE " + table + " DROP PARTITION FIELD region");
    deleteByEquality(
        name,
        null,
        List.of("name", "region"),
        List.of(Arrays.asList("n2", null), List.of("n0", "north")));
    // Rows that are newer than an equality delete survive it.
    spark.sql("INSERT INTO " + table + " " + ROWS.formatted(0, 4));
    saveIcebergRows(name);
    // Iceberg's reader fails if the name of a dropped equality column is reused.
    changeSchema(table, "label");
    spark.sql(
        "INSERT INTO " + table + " VALUES (5000000000, 0.1, 1.25, NULL, NULL, 'north', 'new')");
    saveIcebergRows(name);
  }

  private static void writeIcebergVectors() throws Exception {
    String name = "iceberg_vectors";
    String table = createIcebergTable(name, 3);
    spark.sql("INSERT INTO " + table + " " + ROWS.formatted(0, 40));
    spark.sql("DELETE FROM " + table + " WHERE id % 8 = 1");
    Spark3Util.loadIcebergTable(spark, table)
        .updateSchema()
        .addColumn("stock", Types.IntegerType.get(), null, Literal.of(7))
        .commit();
    spark.sql("REFRESH TABLE " + table);
    changeSchema(table, "name");
    spark.sql("UPDATE " + table + " SET stock = NULL WHERE id IN (3, 6)");
    saveIcebergRows(name);
  }

  /** The files have no field ids, and do not store the partition columns. */
  private static void writeIcebergMigrated() throws Exception {
    String name = "iceberg_migrated";
    String rows = "SELECT id, flag, i, day FROM (" + TYPED_ROWS + ")";
    String files = root.resolve(name).resolve("imported").toString();
    spark.sql("CREATE TABLE lake." + name + " USING iceberg PARTITIONED BY (i, day) AS " + rows + " LIMIT 0");
    spark.sql(rows).write().partitionBy("i", "day").parquet(files);
    spark.sql("CALL lake.system.add_files('" + name + "', '`parquet`.`" + files + "`')");
    spark.sql("ALTER TABLE lake." + name + " RENAME COLUMN flag TO even");
    spark.sql("INSERT INTO lake." + name + " VALUES (20, true, 5, NULL)");
    saveIcebergRows(name);
  }

  private static String createIcebergTable(String name, int formatVersion) {
    spark.sql(
        "CREATE TABLE lake." + name + COLUMNS + " USING iceberg PARTITIONED BY (region) TBLPROPERTIES ("
            + "'format-version' = " + formatVersion + ", 'write.delete.mode' = 'merge-on-read',"
            + " 'write.update.mode' = 'merge-on-read', 'write.metadata.delete-after-commit.enabled' = true,"
            + " 'write.metadata.previous-versions-max' = 1)");
    return "lake." + name;
  }

  /** Spark writes no equality deletes. A null {@code region} deletes from all partitions. */
  private static void deleteByEquality(
      String name, String region, List<String> columns, List<List<?>> keys) throws Exception {
    Table table = Spark3Util.loadIcebergTable(spark, "lake." + name);
    table.refresh();
    Schema schema = table.schema().select(columns);
    PartitionSpec spec = table.spec();
    Record partition =
        region == null ? null : GenericRecord.create(spec.partitionType()).copy(Map.of("region", region));
    String file = table.location() + "/data/" + UUID.randomUUID() + "-equality-deletes.parquet";
    EqualityDeleteWriter<Record> writer =
        new GenericFileWriterFactory.Builder(table)
            .deleteFileFormat(FileFormat.PARQUET)
            .equalityDeleteRowSchema(schema)
            .equalityFieldIds(schema.columns().stream().mapToInt(Types.NestedField::fieldId).toArray())
            .build()
            .newEqualityDeleteWriter(
                EncryptedFiles.plainAsEncryptedOutput(table.io().newOutputFile(file)), spec, partition);
    try (writer) {
      for (List<?> key : keys) {
        Record record = GenericRecord.create(schema);
        IntStream.range(0, key.size()).forEach(i -> record.setField(columns.get(i), key.get(i)));
        writer.write(record);
      }
    }
    table.newRowDelta().addDeletes(writer.toDeleteFile()).commit();
    spark.sql("REFRESH TABLE lake." + name);
  }

  private static void saveDeltaRows(String name) throws IOException {
    String table = "delta.`" + root.resolve(name) + "`";
    saveRows(name, spark.sql("DESCRIBE HISTORY " + table).first().getLong(0), table);
  }

  private static void saveIcebergRows(String name) throws Exception {
    Table table = Spark3Util.loadIcebergTable(spark, "lake." + name);
    table.refresh();
    saveRows(name, table.currentSnapshot().snapshotId(), "lake." + name);
  }

  private static void saveRows(String name, long version, String table) throws IOException {
    Dataset<Row> rows = spark.sql("SELECT * FROM " + table);
    List<String> names = new ArrayList<>();
    collectNames(rows.schema(), "", names);
    List<String> lines = new ArrayList<>(List.of(String.join(",", names)));
    for (Row row : rows.select(names.stream().map(functions::col).toArray(Column[]::new)).collectAsList()) {
      lines.add(
          IntStream.range(0, row.size())
              .mapToObj(i -> formatValue(row.get(i)))
              .collect(Collectors.joining(",")));
    }
    Files.write(root.resolve("expected/" + name + "." + version + ".csv"), lines);
  }

  private static void collectNames(StructType struct, String prefix, List<String> names) {
    for (StructField field : struct.fields()) {
      if (field.dataType() instanceof StructType nested) {
        collectNames(nested, prefix + field.name() + ".", names);
      } else if (!(field.dataType() instanceof ArrayType)) {
        names.add(prefix + field.name());
      }
    }
  }

  private static String formatValue(Object value) {
    if (value instanceof Instant instant) {
      return formatValue(LocalDateTime.ofInstant(instant, ZoneOffset.UTC)) + "Z";
    }
    if (value instanceof LocalDateTime time) {
      return time.format(DateTimeFormatter.ISO_LOCAL_DATE_TIME);
    }
    if (value instanceof BigDecimal decimal) {
      return decimal.toPlainString();
    }
    return value == null ? "" : value.toString();
  }
}
