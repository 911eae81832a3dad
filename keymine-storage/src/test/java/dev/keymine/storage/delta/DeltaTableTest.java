package dev.keymine.storage.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.storage.Storage;
import dev.keymine.storage.TableDirectories;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSource;
import dev.keymine.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads logs with the actions that other writers, and older versions of Spark, produce. */
class DeltaTableTest {
  private static final String LEGACY =
      "'org.apache.spark.version': '3.5.1', 'org.apache.spark.legacyDateTime': ''";

  @TempDir Path directory;
  private int nextVersion;

  /** The expected values of the legacy calendar are those of Spark 4.1's {@code RebaseDateTime}. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "date|DATE '1970-01-01' - 719164|" + LEGACY + "|0001-01-01",
        "date|DATE '1582-10-14'|'org.apache.spark.version': '2.4.8'|1582-10-04",
        "date|DATE '1582-10-15'|" + LEGACY + "|1582-10-15",
        "date|DATE '1582-10-14'|'org.apache.spark.version': '3.0.0'|1582-10-14",
        "date|DATE '1970-01-01' - 719164|'writer.date.proleptic': 'false'|0001-01-01",
        "date|DATE '1582-10-14'|'writer.date.proleptic': 'false'|1582-10-04",
        "date|DATE '1582-10-14'|'writer.date.proleptic': 'true'|1582-10-14",
        "timestamp_ntz|TIMESTAMP '1500-01-10 12:00:00'|'writer.date.proleptic': 'false'|1500-01-10T12:00:00",
        "string|NULL::DOUBLE|a: ''|``",
        "timestamp|TIMESTAMPTZ '1500-01-10 12:00:00.5+00'|" + LEGACY + "|1500-01-01T12:00:00.5Z",
        "timestamp|TIMESTAMPTZ '1850-01-01 00:00:00+00'|"
            + LEGACY
            + ", 'org.apache.spark.timeZone': 'Europe/Berlin'|1850-01-01T00:06:32Z",
        "timestamp|TIMESTAMPTZ '1850-01-01 00:00:00+00'|"
            + LEGACY
            + ", 'org.apache.spark.timeZone': 'CET'|1850-01-01T00:00:00Z",
        "timestamp|TIMESTAMPTZ '1850-01-01 00:00:00+00'|"
            + LEGACY
            + ", 'org.apache.spark.timeZone': 'Asia/Almaty'|1850-01-01T00:52:12Z",
        "timestamp|TIMESTAMPTZ '1500-01-10 12:00:00+00'|"
            + LEGACY
            + ", 'org.apache.spark.timeZone': 'Asia/Almaty'|1500-01-01T12:52:12Z",
        "timestamp|TIMESTAMPTZ '1891-03-15 22:57:09+00'|"
            + LEGACY
            + ", 'org.apache.spark.timeZone': 'Africa/Algiers'|1891-03-15T23:47:48Z",
        "timestamp_ntz|TIMESTAMP '1500-01-10 12:00:00'|" + LEGACY + "|1500-01-10T12:00:00",
        "timestamp_ntz|TIMESTAMP_NS '2026-03-01 10:00:00.123456789'|a: ''|2026-03-01T10:00:00.123456",
        "long|TIMESTAMP_NS '1970-01-01 00:00:01.000000002'|a: ''|1000000002",
        "long|9223372036854775807::UBIGINT|a: ''|9223372036854775807",
        "decimal(20,0)|18446744073709551615::UBIGINT|a: ''|18446744073709551615"
      })
  void readsAStoredValueAsTheDeclaredType(
      String type, String value, String metadata, String expected) throws Exception {
    createTable(type, "");
    TestTables.writeParquet(
        directory.resolve("a"), "SELECT 1 id, " + value + " v", ", KV_METADATA {" + metadata + "}");
    addFile("a", "");
    assertThat(readLines(null, null)).containsExactly("1," + expected);
  }

  @Test
  void refusesAnUnsignedValueBeyondTheDeclaredType() throws Exception {
    createTable("long", "");
    TestTables.writeParquet(
        directory.resolve("a"), "SELECT 1 id, 9223372036854775808::UBIGINT v", "");
    addFile("a", "");
    assertThatThrownBy(() -> readLines(null, null))
        .hasMessageContaining("9223372036854775808 exceeds");
  }

  @Test
  void readsAVoidColumnAsNull() throws Exception {
    createTable("void", "");
    addRow(1, "");
    assertThat(readLines(null, null)).containsExactly("1,");
  }

  @Test
  void readsAUserDefinedTypeAsItsSqlType() throws Exception {
    String type =
        "{'type':'udt','class':'org.example.PointUDT','pyClass':null,'sqlType':{'type':'struct','fields':[{'name':'x','type':'integer','nullable':true,'metadata':{}}]}}";
    createTable(
        "'minReaderVersion':1,'minWriterVersion':2",
        formatFields("TYPE").replace("'TYPE'", type),
        "",
        "");
    TestTables.writeParquet(directory.resolve("a"), "SELECT 1 id, {'x': 7} v", "");
    addFile("a", "");
    assertThat(readLines(null, null)).containsExactly("1,7");
  }

  @Test
  void readsInfinitePartitionValues() throws Exception {
    createTable("double", "'v'");
    addRow(1, "'v':'inf'");
    addRow(2, "'v':'-inf'");
    addRow(3, "'v':'nan'");
    assertThat(readLines(null, null)).containsExactly("1,Infinity", "2,-Infinity", "3,NaN");
  }

  @Test
  void needsTheZoneOfPartitionsWithAndWithoutAnOffset() throws Exception {
    createTable("timestamp", "'v'");
    addRow(1, "'v':'2026-03-01 10:00:00'");
    addRow(2, "'v':'2026-03-01T09:00:00.000000Z'");
    assertThat(readLines(1L, null)).containsExactly("1,2026-03-01T10:00:00");
    assertThatThrownBy(() -> readLines(null, null))
        .hasMessageContainingAll("'v'", "--partition-time-zone");
    assertThat(readLines(null, "Europe/Berlin"))
        .containsExactly("1,2026-03-01T09:00:00Z", "2,2026-03-01T09:00:00Z");
  }

  /** A writer in Europe/Berlin records this value for 09:00Z, and a writer in UTC for 10:00Z. */
  @Test
  void readsAPartitionWithoutAnOffsetAsALocalTime() throws Exception {
    createTable("timestamp", "'v'");
    addRow(1, "'v':'2026-03-01 10:00:00'");
    assertThat(readLines(null, null)).containsExactly("1,2026-03-01T10:00:00");
    assertThat(readLines(null, "Europe/Berlin")).containsExactly("1,2026-03-01T09:00:00Z");
  }

  @Test
  void matchesAnAbsolutePathWithItsRemovalByUri() throws Exception {
    createTable("long", "");
    addRow(1, "");
    TestTables.writeParquet(directory.resolve("a b"), "SELECT 2 id", "");
    addFile(directory + "/a%20b", "");
    assertThat(readLines(null, null)).containsExactly("1,", "2,");
    commitActions("{'remove':{'path':'file:" + directory + "/a%20b','dataChange':true}}");
    assertThat(readLines(null, null)).containsExactly("1,");
  }

  @Test
  void refusesTheCurrentVersionUntilItsCommitIsBackfilled() throws Exception {
    createTable("long", "");
    addRow(1, "");
    Files.createFile(
        Files.createDirectory(directory.resolve("_delta_log/_commits"))
            .resolve("00000000000000000002.5f2c.json"));
    assertThatThrownBy(() -> readLines(null, null))
        .hasMessageContainingAll("coordinatedCommits-preview", "--table-version 1");
    assertThat(readLines(1L, null)).containsExactly("1,");
    addRow(2, "");
    assertThat(readLines(null, null)).containsExactly("1,", "2,");
  }

  @Test
  void refusesAnEmptyCommit() throws Exception {
    createTable("long", "");
    addRow(1, "");
    addRow(2, "");
    Files.writeString(getLogFile(1, "json"), "");
    assertThatThrownBy(() -> readLines(null, null)).hasMessageContainingAll("01.json", "truncated");
  }

  @ParameterizedTest
  @CsvSource({
    "WRITE,num_added_files",
    "WRITE,num_removed_files",
    "MERGE,num_target_files_added",
    "MERGE,num_target_files_removed",
    "OPTIMIZE,numFilesAdded",
    "OPTIMIZE,numFilesRemoved",
    "RESTORE,numRestoredFile",
    "RESTORE,numRemovedFile"
  })
  void refusesACommitWithFewerActionsThanItRecords(String operation, String metric)
      throws Exception {
    createTable("long", "");
    commitActions(
        "{'commitInfo':{'operation':'%s','operationMetrics':{'%s':1}}}"
            .formatted(operation, metric));
    assertThatThrownBy(() -> readLines(null, null)).hasMessageContainingAll("01.json", metric);
  }

  @Test
  void ignoresATruncatedLogCompactionFile() throws Exception {
    createTable("long", "");
    addRow(1, "");
    addRow(2, "");
    addRow(3, "");
    Files.copy(getLogFile(1, "json"), getLogFile(1, "%020d.compacted.json".formatted(2)));
    assertThat(readLines(null, null)).containsExactlyInAnyOrder("1,", "2,", "3,");
  }

  @ParameterizedTest
  @CsvSource({"spark.UTF8_LCASE,1", "icu.en_US.75.1,1", "spark.UTF8_BINARY,'1,x'"})
  void comparesNoTextThatHasACollation(String collation, String expected) throws Exception {
    createCollatedTable(collation);
    assertThat(readLines(null, null)).containsExactly(expected);
  }

  @Test
  void selectsNoPartitionByTextThatHasACollation() throws Exception {
    createCollatedTable("spark.UTF8_LCASE");
    TableSource source = TableDirectories.findSource(createStorage(), List.of("."));
    assertThatThrownBy(
            () -> source.planTable(new TableOptions(null, false, null, "v = 'X'", null, null)))
        .hasMessageContaining("--where cannot compare 'v'");
  }

  @Test
  void refusesALogThatEndsBeforeItsLastCompactionFile() throws Exception {
    createTable("long", "");
    addRow(1, "");
    Files.copy(getLogFile(1, "json"), getLogFile(1, "%020d.compacted.json".formatted(2)));
    assertThatThrownBy(() -> readLines(null, null))
        .hasMessageContainingAll("compacted.json", "version=2");
    assertThat(readLines(1L, null)).containsExactly("1,");
  }

  /** delta-rs counts the new schema among the files that a MERGE has added. */
  @Test
  void readsAMergeThatHasChangedTheSchema() throws Exception {
    createTable("long", "");
    addRow(1, "");
    String metadata =
        Files.readAllLines(getLogFile(0, "json")).stream()
            .filter(line -> line.contains("metaData"))
            .findFirst()
            .orElseThrow();
    commitActions(
        "{'commitInfo':{'operation':'MERGE','operationMetrics':{'num_target_files_added':1}}}\n"
            + metadata);
    assertThat(readLines(null, null)).containsExactly("1,");
  }

  /** Spark's {@code numFiles} also counts an empty file, which has no action. */
  @Test
  void refusesASparkAppendWithFewerRowsThanItRecords() throws Exception {
    createTable("long", "");
    addRow(1, "");
    String commitInfo =
        "{'commitInfo':{'operation':'WRITE','operationParameters':{'mode':'Append'},'operationMetrics':{'numFiles':'2','numOutputRows':'%d'}}}\n";
    String action = Files.readString(getLogFile(1, "json"));
    String actionWithStatistics = action.replace("true}", "true,'stats':'{\\'numRecords\\':1}'}");
    commitActions(commitInfo.formatted(1) + action);
    commitActions(commitInfo.formatted(1) + actionWithStatistics);
    assertThat(readLines(null, null)).containsExactly("1,");
    commitActions(commitInfo.formatted(2) + actionWithStatistics);
    assertThatThrownBy(() -> readLines(null, null))
        .hasMessageContainingAll("04.json", "numOutputRows=2");
  }

  /** Nothing counts the action that would add the kept rows of a rewritten file. */
  @Test
  @ExpectedFailure(bug = "W43", message = "Expecting code to raise a throwable")
  void refusesAnOverwriteWithAPredicateThatLacksItsRewrittenFile() throws Exception {
    createTable("long", "");
    addRow(1, "");
    commitActions(
        "{'commitInfo':{'operation':'WRITE','operationParameters':{'mode':'Overwrite','predicate':'id = 0'},'operationMetrics':{'num_added_files':0,'num_removed_files':1}}}\n{'remove':{'path':'1.parquet','dataChange':true}}");
    assertThatThrownBy(() -> readLines(null, null)).hasMessageContaining("truncated");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'minReaderVersion':1,'minWriterVersion':2|name|id|v|1,x",
        "'minReaderVersion':1,'minWriterVersion':2|id|id|v|1,x",
        "'minReaderVersion':1,'minWriterVersion':2|name|c1|c2|1,x",
        "'minReaderVersion':3,'minWriterVersion':7,'readerFeatures':[],'writerFeatures':[]|name|id|v|1,x",
        "'minReaderVersion':3,'minWriterVersion':7,'readerFeatures':[],'writerFeatures':['columnMapping']|name|c1|c2|1,x",
        "'minReaderVersion':2,'minWriterVersion':5|name|c1|c2|1,x",
        "'minReaderVersion':2,'minWriterVersion':5|name|id|v|,"
      })
  void mapsColumnsOnlyIfTheProtocolHasTheFeature(
      String protocol, String mode, String storedName, String partitionName, String expected)
      throws Exception {
    String field =
        "{'name':'%s','type':'%s','nullable':true,'metadata':{'delta.columnMapping.id':%d,'delta.columnMapping.physicalName':'c%3$d'}}";
    createTable(
        protocol,
        field.formatted("id", "long", 1) + "," + field.formatted("v", "string", 2),
        "'v'",
        "'delta.columnMapping.mode':'" + mode + "'");
    TestTables.writeParquet(directory.resolve("a"), "SELECT 1 " + storedName, "");
    addFile("a", "'" + partitionName + "':'x'");
    assertThat(readLines(null, null)).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({"1,2,id", "1,2,name", "2,5,id", "2,5,name"})
  void readsByNameIfNoFieldHasAMapping(int readerVersion, int writerVersion, String mode)
      throws Exception {
    createTable(
        "'minReaderVersion':%d,'minWriterVersion':%d".formatted(readerVersion, writerVersion),
        formatFields("string"),
        "'v'",
        "'delta.columnMapping.mode':'" + mode + "'");
    addRow(1, "'v':'x'");
    assertThat(readLines(null, null)).containsExactly("1,x");
  }

  @Test
  void refusesALogThatEndsBeforeItsLastCheckpoint() throws Exception {
    createTable("long", "");
    addRow(1, "");
    Files.writeString(
        directory.resolve("_delta_log/_last_checkpoint"), "{\"version\":2,\"size\":4}");
    assertThatThrownBy(() -> readLines(null, null))
        .hasMessageContainingAll("_last_checkpoint", "version=2");
    assertThat(readLines(1L, null)).containsExactly("1,");
  }

  @Test
  void refusesALogWhoseLastCommitIsUnreadableOrMissing() throws Exception {
    createTable("long", "");
    addRow(1, "");
    Path commit = Files.createSymbolicLink(getLogFile(2, "json"), Path.of("unmounted/2.json"));
    assertThatThrownBy(() -> readLines(null, null)).hasMessageContainingAll("02.json", "dangling");
    Files.delete(commit);
    Files.writeString(getLogFile(2, "crc"), "{}");
    assertThatThrownBy(() -> readLines(null, null)).hasMessageContaining("checksum version (2)");
    assertThat(readLines(1L, null)).containsExactly("1,");
  }

  @Test
  void refusesAFileThatIsAddedWithTwoDeletionVectors() throws Exception {
    createTable("long", "");
    addRow(1, "");
    commitActions(
        Files.readString(getLogFile(1, "json"))
            .replace(
                "true}",
                "true,'deletionVector':{'storageType':'i','pathOrInlineDv':'00000','sizeInBytes':4,'cardinality':1}}"));
    assertThatThrownBy(() -> readLines(null, null)).hasMessageContainingAll("1.parquet", "twice");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresThePaddingOfACharColumn(boolean partitioned) throws Exception {
    createTable("string", partitioned ? "'v'" : "");
    Path commit = getLogFile(0, "json");
    Files.writeString(
        commit,
        Files.readString(commit)
            .replace("{}}]}", "{\\\"__CHAR_VARCHAR_TYPE_STRING\\\":\\\"char(4)\\\"}}]}"));
    List<String> values = List.of("FI", "FI  ", " FI");
    for (int id = 0; id < values.size(); id++) {
      TestTables.writeParquet(
          directory.resolve("f" + id), "SELECT %d id, '%s' v".formatted(id, values.get(id)), "");
      addFile("f" + id, partitioned ? "'v':'" + values.get(id) + "'" : "");
    }
    assertThat(readLines(null, null)).containsExactly("0,FI", "1,FI", "2, FI");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "struct<n:decimal(3,1),t:varchar(4),w:struct<c:char(4)>>",
        "struct<`a,<b`:map<int,int>,`t`:string,w:struct<`old:name`:char(4)>>",
        "struct<W:struct<c:char(4)>,t:string>"
      })
  void ignoresThePaddingOfACharFieldOfAStruct(String rawType) throws Exception {
    String field = "{'name':'%s','type':%s,'nullable':true,'metadata':{}}";
    String struct = "{'type':'struct','fields':[%s]}";
    String fields =
        String.join(
            ",",
            field.formatted("n", "'long'"),
            field.formatted("t", "'string'"),
            field.formatted("w", struct.formatted(field.formatted("c", "'string'"))));
    createTable("string", "");
    Path commit = getLogFile(0, "json");
    Files.writeString(
        commit,
        Files.readString(commit)
            .replace("{}}]}", "{\\\"__CHAR_VARCHAR_TYPE_STRING\\\":\\\"" + rawType + "\\\"}}]}")
            .replace("\\\"string\\\"", struct.formatted(fields).replace("'", "\\\"")));
    TestTables.writeParquet(
        directory.resolve("f"), "SELECT 0 id, {'n': 1, 't': 'FI  ', 'w': {'c': 'FI  '}} v", "");
    addFile("f", "");
    assertThat(readLines(null, null)).containsExactly("0,1,FI  ,FI");
  }

  /** delta-rs escapes neither a space nor a colon in the name of a partition column. */
  @ParameterizedTest
  @CsvSource({"order date,order%20date", "ga:date,ga%3Adate", "time: 1:2,time%3A%201%3A2"})
  void readsAPathWithUnescapedCharacters(String name, String escapedName) throws Exception {
    createTable("string", "'v'");
    Path file = Files.createDirectory(directory.resolve(name + "=x")).resolve("a");
    TestTables.writeParquet(file, "SELECT 1 id", "");
    addFile(escapedName + "=x/a", "'v':'x'");
    replaceInCommit(1, escapedName, name);
    assertThat(readLines(null, null)).containsExactly("1,x");
    commitActions("{'remove':{'path':'%s=x/a','dataChange':true}}".formatted(escapedName));
    assertThat(readLines(null, null)).isEmpty();
  }

  @Test
  void refusesAFileWithTwoNamesThatDifferFromAColumnInCase() throws Exception {
    createTable("long", "");
    // DuckDB keeps two names apart only if they differ in the case of a non-ASCII letter.
    replaceInCommit(0, "\\\"v\\\"", "\\\"ää\\\"");
    TestTables.writeParquet(directory.resolve("a"), "SELECT 1 id, 2 \"Ää\", 3 \"ää\"", "");
    addFile("a", "");
    assertThat(readLines(null, null)).containsExactly("1,3");
    TestTables.writeParquet(directory.resolve("b"), "SELECT 1 id, 2 \"Ää\", 3 \"ÄÄ\"", "");
    addFile("b", "");
    assertThatThrownBy(() -> readLines(null, null)).hasMessageContainingAll("'Ää'", "'ÄÄ'");
  }

  @Test
  void doesNotTakeAStructFieldForADottedPartitionColumn() throws Exception {
    createTable("string", "'id.b'");
    replaceInCommit(0, "\\\"v\\\"", "\\\"id.b\\\"");
    replaceInCommit(
        0,
        "\\\"long\\\"",
        "{'type':'struct','fields':[{'name':'b','type':'string','nullable':true,'metadata':{}}]}"
            .replace("'", "\\\""));
    TestTables.writeParquet(directory.resolve("a"), "SELECT {b: 'field'} id", "");
    addFile("a", "'id.b':'partition'");
    assertThat(readLines(null, null)).containsExactly("field,partition");
  }

  private void replaceInCommit(int version, String target, String replacement) throws IOException {
    Path commit = getLogFile(version, "json");
    Files.writeString(commit, Files.readString(commit).replace(target, replacement));
  }

  private Path getLogFile(int version, String extension) {
    return directory.resolve("_delta_log/%020d.%s".formatted(version, extension));
  }

  /** Creates a table of the columns {@code id} and {@code v}. */
  private void createTable(String type, String partitionColumns) throws IOException {
    createTable(
        "'minReaderVersion':1,'minWriterVersion':2", formatFields(type), partitionColumns, "");
  }

  private void createCollatedTable(String collation) throws Exception {
    createTable(
        "'minReaderVersion':1,'minWriterVersion':7,'writerFeatures':['collations']",
        formatFields("string")
            .replaceFirst("\\{}}$", "{'__COLLATIONS':{'v':'" + collation + "'}}}"),
        "'v'",
        "");
    addRow(1, "'v':'x'");
  }

  private Storage createStorage() {
    return new Storage(DirectoryDataRoot.createConfined(directory), directory, null);
  }

  private static String formatFields(String type) {
    return "{'name':'id','type':'long','nullable':true,'metadata':{}},{'name':'v','type':'%s','nullable':true,'metadata':{}}"
        .formatted(type);
  }

  private void createTable(
      String protocol, String fields, String partitionColumns, String configuration)
      throws IOException {
    String schema = "{'type':'struct','fields':[" + fields + "]}";
    commitActions(
        "{'protocol':{%s}}\n{'metaData':{'id':'t','format':{'provider':'parquet','options':{}},'schemaString':'%s','partitionColumns':[%s],'configuration':{%s}}}"
            .formatted(protocol, schema.replace("'", "\\'"), partitionColumns, configuration));
  }

  private void addRow(int id, String partitionValues) throws Exception {
    TestTables.writeParquet(directory.resolve(id + ".parquet"), "SELECT " + id + " id", "");
    addFile(id + ".parquet", partitionValues);
  }

  private void addFile(String path, String partitionValues) throws IOException {
    commitActions(
        "{'add':{'path':'%s','partitionValues':{%s},'size':%d,'modificationTime':1,'dataChange':true}}"
            .formatted(
                path, partitionValues, Files.size(directory.resolve(URI.create(path).getPath()))));
  }

  private void commitActions(String actions) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("_delta_log"))
            .resolve("%020d.json".formatted(nextVersion++)),
        actions.replace('\'', '"') + "\n");
  }

  private List<String> readLines(Long version, String timeZone) {
    Storage storage = createStorage();
    return TestTables.readLines(
        storage,
        Objects.requireNonNull(TableDirectories.findSource(storage, List.of(".")))
            .planTable(new TableOptions(null, false, version, null, null, timeZone)));
  }
}
