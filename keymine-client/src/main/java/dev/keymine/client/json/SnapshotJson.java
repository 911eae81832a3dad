package dev.keymine.client.json;

import dev.keymine.api.snapshot.DatabaseOptions;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.SnapshotDefinition.EqualFiles;
import dev.keymine.api.snapshot.SnapshotDefinition.ManifestShard;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.api.snapshot.VersionedName;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.CsvDialect.Escape;
import dev.keymine.storage.spi.CsvDialect.LayoutRows;
import dev.keymine.storage.spi.CsvDialect.Quote;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.SnapshotSource;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The JSON form of snapshots and of their definitions. */
public final class SnapshotJson {
  private static final String ANY_SHARD_COUNT = "any";

  private SnapshotJson() {}

  public static JsonObject encodeSnapshot(SnapshotView view) {
    return encodeListedSnapshot(view)
        .set("shards", view.snapshot().shards().stream().map(SnapshotJson::encodeShard).toList());
  }

  /** Encodes an element of a list, which omits the shards. */
  public static JsonObject encodeListedSnapshot(SnapshotView view) {
    Snapshot snapshot = view.snapshot();
    CsvDialect dialect = snapshot.schema().csvDialect();
    return new JsonObject()
        .set("id", snapshot.id())
        .set("name", snapshot.name())
        .set("table_name", VersionedName.parseName(snapshot.name()).tableName())
        .set("owner", view.owner())
        .set("readers", view.readers())
        .set("created_at", JobJson.formatTime(view.createTimeMillis()))
        .set("upload", view.upload() == null ? null : encodeUpload(view.upload()))
        .set("row_count", snapshot.countRows())
        .set("size_bytes", snapshot.shards().stream().mapToLong(Shard::sizeBytes).sum())
        .set("shard_count", snapshot.shards().size())
        .set(
            "columns",
            snapshot.schema().columns().stream()
                .map(column -> encodeColumn(column, snapshot.schema()))
                .toList())
        .set("source", encodeSource(snapshot))
        .set("database", DatabaseJson.encodeSource(snapshot.source().database()))
        .set("csv_dialect", dialect == null ? null : encodeDialect(dialect));
  }

  public static JsonObject encodeDefinition(SnapshotDefinition definition) {
    return encodeInputOptions(definition.inputOptions())
        .set("name", definition.name())
        .set("paths", definition.patterns())
        .set(
            "shards",
            definition.shards().stream()
                .map(shard -> encodeLocations(shard.id(), shard.locations()))
                .toList())
        .set("expect_shards", encodeShardCount(definition))
        .set("equal_files", definition.equalFiles())
        .set(
            "source_table",
            definition.database() == null ? null : definition.database().sourceTable())
        .set(
            "consistency",
            definition.database() == null ? null : definition.database().consistency());
  }

  private static @Nullable Object encodeShardCount(SnapshotDefinition definition) {
    return switch (definition.expectedShardCount()) {
      case SnapshotDefinition.NO_SHARD_COUNT -> null;
      case SnapshotDefinition.ANY_SHARD_COUNT -> ANY_SHARD_COUNT;
      default -> definition.expectedShardCount();
    };
  }

  public static JsonObject encodeInputOptions(InputOptions input) {
    return new JsonObject()
        .set("delimiter", input.delimiter())
        .set("header", input.header())
        .set("skip_lines", input.skipLineCount() >= 0 ? input.skipLineCount() : null)
        .set("null_value", input.nullValue())
        .set("quote", input.quote())
        .set("escape", input.escape())
        .set("skip_footer", input.skipFooterLineCount())
        .set("encoding", input.encoding())
        .set("layout_rows", input.layoutRows())
        .set("partition_columns", input.table().partitionColumns())
        .set("union_by_name", input.table().unionByName())
        .set("table_version", Objects.toString(input.table().version(), null))
        .set("where", input.table().where())
        .set("s3_endpoint", input.table().s3Endpoint())
        .set("partition_time_zone", input.table().partitionTimeZone())
        .set(ColumnTypeJson.FIELD_NAME, input.table().columnTypes());
  }

  public static SnapshotDefinition decodeDefinition(JsonObject request) {
    InputOptions inputOptions =
        decodeInputOptions(
            request,
            "name",
            "path",
            "paths",
            "shards",
            "expect_shards",
            "equal_files",
            "source_table",
            "consistency",
            "readers",
            "request_id");
    List<ManifestShard> shards = decodeManifest(request);
    return new SnapshotDefinition(
        request.getString("name"),
        Stream.concat(
                Stream.ofNullable(request.findString("path")), request.getStrings("paths").stream())
            .toList(),
        shards,
        ANY_SHARD_COUNT.equals(request.get("expect_shards"))
            ? SnapshotDefinition.ANY_SHARD_COUNT
            : request.getInt("expect_shards", 1, SnapshotDefinition.NO_SHARD_COUNT),
        request.getEnum("equal_files", shards.isEmpty() ? EqualFiles.REFUSE : EqualFiles.DISTINCT),
        inputOptions,
        DatabaseOptions.of(
            request.findString("source_table"),
            request.hasValue("consistency")
                ? request.getEnum("consistency", DatabaseSource.Consistency.GLOBAL)
                : null));
  }

  /** Refuses a field that is neither an input option nor one of {@code otherFields}. */
  public static InputOptions decodeInputOptions(JsonObject request, String... otherFields) {
    request.allowOnly(
        Stream.concat(
                Stream.of(otherFields), encodeInputOptions(InputOptions.DEFAULT).keySet().stream())
            .toArray(String[]::new));
    return new InputOptions(
        request.findString("delimiter"),
        request.hasValue("header") ? request.getBoolean("header") : null,
        request.getInt("skip_lines", 0, -1),
        request.findString("null_value"),
        request.getEnum("quote", Quote.AUTO),
        request.getEnum("escape", Escape.NONE),
        request.getInt("skip_footer", 0, 0),
        request.findString("encoding"),
        request.getEnum("layout_rows", LayoutRows.AUTO),
        new TableOptions(
            request.hasValue("partition_columns") ? request.getStrings("partition_columns") : null,
            request.hasValue("union_by_name") && request.getBoolean("union_by_name"),
            decodeVersion(request),
            request.findString("where"),
            request.findString("s3_endpoint"),
            request.findString("partition_time_zone"),
            ColumnTypeJson.decodeTypes(request)));
  }

  /** Accepts a string too, since JavaScript and jq round an Iceberg snapshot id as a number. */
  private static @Nullable Long decodeVersion(JsonObject request) {
    try {
      return request.hasValue("table_version")
          ? Long.valueOf(String.valueOf(request.get("table_version")))
          : null;
    } catch (NumberFormatException e) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "'table_version' must be a 64-bit integer", e);
    }
  }

  private static JsonObject encodeSource(Snapshot snapshot) {
    SnapshotSource source = snapshot.source();
    ShardFile file = snapshot.hasSharedFiles() ? snapshot.shards().getFirst().file() : null;
    return new JsonObject()
        .set("kind", source.kind())
        .set("table_version", Objects.toString(source.version(), null))
        .set("metadata_path", source.metadataPath())
        .set("where", source.where())
        .set("s3_endpoint", file == null ? null : file.s3Endpoint());
  }

  /** Decodes the field {@code shards}. A shard without an id is named after its first location. */
  public static List<ManifestShard> decodeManifest(JsonObject manifest) {
    List<ManifestShard> shards = new ArrayList<>();
    for (JsonObject shard : manifest.getObjects("shards")) {
      List<ShardLocation> locations =
          shard.allowOnly("id", "locations").getObjects("locations").stream()
              .map(location -> location.allowOnly("worker", "path"))
              .map(location ->
                  new ShardLocation(location.getString("worker"), location.getString("path")))
              .toList();
      String defaultId =
          locations.isEmpty()
              ? ""
              : locations.getFirst().workerId() + ":" + locations.getFirst().path();
      shards.add(
          new ManifestShard(
              Objects.requireNonNullElse(shard.findString("id"), defaultId), locations));
    }
    return shards;
  }

  private static JsonObject encodeUpload(Upload upload) {
    return new JsonObject()
        .set("file_name", upload.fileName())
        .set("expires_at", JobJson.formatTime(upload.expireTimeMillis()));
  }

  private static JsonObject encodeShard(Shard shard) {
    return encodeLocations(shard.id(), shard.locations())
        .set("size_bytes", shard.sizeBytes())
        .set("checksum", shard.checksum())
        .set("row_count", shard.rowCount());
  }

  private static JsonObject encodeLocations(String shardId, List<ShardLocation> locations) {
    return new JsonObject()
        .set("id", shardId)
        .set(
            "locations",
            locations.stream()
                .map(location ->
                    new JsonObject()
                        .set("worker", location.workerId())
                        .set("path", location.path()))
                .toList());
  }

  private static JsonObject encodeColumn(TableColumn column, TableSchema schema) {
    return new JsonObject()
        .set("name", column.name())
        .set("type", column.type().toString())
        .set("declared_type", schema.columnTypes().get(column.name()))
        .set("unsupported_reason", column.unsupportedReason());
  }

  private static JsonObject encodeDialect(CsvDialect dialect) {
    return new JsonObject()
        .set("delimiter", dialect.delimiter())
        .set("header", dialect.header())
        .set("skip_lines", dialect.skipLineCount())
        .set("null_value", dialect.nullValue())
        .set("quote", dialect.quote())
        .set("escape", dialect.escape())
        .set("skip_footer", dialect.skipFooterLineCount())
        .set("encoding", dialect.encoding())
        .set("layout_rows", dialect.layoutRows());
  }
}
