package dev.keymine.server.state.migration;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.snapshot.InferSchema;
import dev.keymine.engine.snapshot.PlanTable;
import dev.keymine.storage.SchemaUnion;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TableSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes the files of a stored snapshot again. The result has the stored columns, with the
 * types, the ordered categories and the collations that the current readers find. Any other
 * difference is a {@link Refusal}.
 */
final class StoredSchema {
  private static final String DELTA_LOG = "_delta_log";
  private static final Pattern LOCAL_TIMESTAMP = Pattern.compile(".*[ T][\\d:.]+");

  private final StoredFiles files;
  private final Snapshot snapshot;
  private final TableSchema stored;

  StoredSchema(StoredFiles files) {
    this.files = files;
    snapshot = files.snapshot();
    stored = snapshot.schema();
  }

  /** Returns the schema of plain files. */
  TableSchema describeFiles() {
    CsvDialect dialect = stored.csvDialect();
    if (dialect != null) {
      // The reader checks the rows below the header, in every job.
      if (dialect.header() && dialect.skipLineCount() > 0) {
        files.readShards((shard, copy) -> checkTitle(shard, copy, dialect), _ -> {});
      }
      return new TableSchema(stored.columns(), dialect.refuseAmbiguousRows());
    }
    TableSchema current = mergeFooters();
    Map<String, TableColumn> columns = indexColumns(current, TableColumn::name);
    Map<String, String> types = new HashMap<>(current.columnTypes());
    types.keySet().retainAll(stored.listNames());
    return stored
        .withColumns(
            stored.columns().stream()
                .map(column -> adoptColumn(column, columns.get(column.name()), current))
                .toList())
        .addColumnTypes(types);
  }

  /** Returns the schema of a Delta or Iceberg table. */
  TableSchema describeTable() {
    boolean isDelta = snapshot.source().kind() == TableSource.Kind.DELTA;
    if (!isDelta && snapshot.source().where() == null) {
      return stored;
    }
    Map<String, TableColumn> columns =
        planTable(isDelta)
            .map(schema -> indexColumns(schema, TableColumn::name))
            .orElseGet(this::describeDataFiles);
    return !isDelta
        ? stored
        : stored.withColumns(
            stored.columns().stream()
                .map(column -> adoptField(column, columns.get(column.name())))
                .toList());
  }

  /**
   * A snapshot does not record whether {@code --skip-lines} was given. It was, unless a guess under
   * {@code --header}, as earlier releases made it, skips the same lines.
   */
  private ShardLocation checkTitle(Shard shard, ShardLocation copy, CsvDialect dialect) {
    files.verifyCopy(shard, copy, stored);
    boolean isGuessed = false;
    try {
      isGuessed =
          inferSchema(shard, copy, createCsvOptions(dialect, true))
              .map(union -> union.schema().csvDialect())
              .filter(guess -> guess.skipLineCount() == dialect.skipLineCount())
              .isPresent();
      if (isGuessed) {
        var _ = inferSchema(shard, copy, createCsvOptions(dialect, null));
      }
    } catch (KeymineException e) {
      if (!StoredFiles.isInputError(e)) {
        throw e;
      }
      if (isGuessed) {
        throw new Refusal(String.valueOf(e.getMessage()));
      }
    }
    return copy;
  }

  private static InputOptions createCsvOptions(CsvDialect dialect, @Nullable Boolean header) {
    return new InputOptions(
        dialect.delimiter(),
        header,
        -1,
        dialect.nullValue(),
        dialect.quote(),
        dialect.carriageReturnIsText() ? CsvDialect.Escape.MYSQL : dialect.escape(),
        dialect.skipFooterLineCount(),
        dialect.encoding(),
        dialect.layoutRows(),
        TableOptions.DEFAULT);
  }

  private Optional<SchemaUnion> inferSchema(Shard shard, ShardLocation copy, InputOptions options) {
    ShardFile file = shard.getFileAt(copy.path());
    return Optional.ofNullable(
        files
            .call(
                copy,
                new InferSchema(
                    List.of(ShardFile.ofWholeFile(file.file(), file.s3Endpoint())), options, null))
            .union());
  }

  private SchemaUnion readFooter(Shard shard, ShardLocation copy) {
    String cause = "it is not Parquet";
    try {
      SchemaUnion union = inferSchema(shard, copy, InputOptions.DEFAULT).orElse(null);
      if (union != null && union.schema().format() == TableSchema.Format.PARQUET) {
        return union;
      }
    } catch (KeymineException e) {
      if (!StoredFiles.isInputError(e)) {
        throw e;
      }
      cause = "its footer is refused";
    }
    throw new KeymineException(ErrorCode.SHARD_UNAVAILABLE, copy.path() + " has changed: " + cause);
  }

  /** A copy that was replaced since says nothing about the snapshot. */
  private SchemaUnion readVerifiedFooter(Shard shard, ShardLocation copy) {
    SchemaUnion union = readFooter(shard, copy);
    // The checksum ends with the partition values.
    Stream<TableColumn> partitionColumns =
        stored.columns().stream().filter(column -> column.origin() == TableColumn.Origin.DIRECTORY);
    TableSchema schema = union.schema();
    files.verifyCopy(
        shard,
        copy,
        schema.withColumns(Stream.concat(schema.columns().stream(), partitionColumns).toList()));
    return union;
  }

  private TableSchema mergeFooters() {
    List<SchemaUnion> merged = new ArrayList<>();
    files.readShards(
        this::readVerifiedFooter,
        union -> merged.add(merged.isEmpty() ? union : mergeUnions(merged.removeLast(), union)));
    return merged.isEmpty() ? stored : merged.getFirst().schema();
  }

  private static SchemaUnion mergeUnions(SchemaUnion first, SchemaUnion second) {
    try {
      return first.merge(second, /* unionByName= */ true);
    } catch (KeymineException e) {
      throw new Refusal(String.valueOf(e.getMessage()));
    }
  }

  private static TableColumn adoptColumn(
      TableColumn column, @Nullable TableColumn match, TableSchema current) {
    String name = column.name();
    if (column.unsupportedReason() != null
        || column.origin() == TableColumn.Origin.DIRECTORY
        || current.isStruct(name)) {
      return column;
    }
    if (match == null) {
      throw new Refusal(describeAbsence(name, current));
    }
    return new TableColumn(name, match.type(), match.unsupportedReason(), column.origin());
  }

  private static String describeAbsence(String name, TableSchema current) {
    for (TableColumn other : current.columns()) {
      if (other.name().equalsIgnoreCase(name)) {
        return "Its columns '%s' and '%s' are one column in two cases"
            .formatted(other.name(), name);
      }
      if (other.hasNestedValues() && name.startsWith(other.name() + ".")) {
        return "Its column '%s' is a part of the variant '%s'".formatted(name, other.name());
      }
    }
    return "Its files have no column '%s'".formatted(name);
  }

  private TableColumn adoptField(TableColumn column, @Nullable TableColumn match) {
    StoredField field = match == null ? null : match.field();
    if (field != null && field.paths().size() > 1) {
      throw new Refusal("It applies column mapping, although the table's protocol lacks it");
    }
    if (match != null && match.hasCollation() && column.unsupportedReason() == null) {
      return new TableColumn(
          column.name(), column.type(), match.unsupportedReason(), column.origin(), column.field());
    }
    return hasTimestamps(column, /* areLocal= */ true)
        ? column.withType(new DataType(DataType.Kind.TIMESTAMP, 0, column.type().scale()))
        : column;
  }

  /** A partition value has no offset only if {@code --partition-time-zone} was not given. */
  private boolean hasTimestamps(TableColumn column, boolean areLocal) {
    String key = Objects.requireNonNull(column.field()).formatKey();
    return column.type().kind() == DataType.Kind.TIMESTAMP_UTC
        && snapshot.shards().stream()
            .flatMap(shard -> Objects.requireNonNull(shard.file()).constants().stream())
            .filter(constant -> constant.fieldKey().equals(key))
            .map(ShardFile.Constant::text)
            .anyMatch(text -> text != null && LOCAL_TIMESTAMP.matcher(text).matches() == areLocal);
  }

  /** Returns the schema in the table's metadata, or none if the stored version has expired. */
  private Optional<TableSchema> planTable(boolean isDelta) {
    String path = Objects.requireNonNull(snapshot.source().metadataPath());
    // The zone is not recorded. Any one gives the schema, but may select other files.
    boolean mayHaveZone =
        isDelta
            && stored.columns().stream()
                .noneMatch(column -> hasTimestamps(column, /* areLocal= */ true));
    boolean selectsSameFiles =
        !isDelta
            || stored.columns().stream()
                .noneMatch(column -> hasTimestamps(column, /* areLocal= */ false));
    PlanTable request =
        new PlanTable(
            List.of(isDelta ? path.substring(0, path.lastIndexOf(DELTA_LOG)) + DELTA_LOG : path),
            files.createOptions(null, mayHaveZone ? "UTC" : null));
    boolean hasCondition = snapshot.source().where() != null;
    TableSource.Plan plan;
    try {
      plan = files.readAnyCopy(snapshot.shards().getFirst(), copy -> files.call(copy, request));
    } catch (KeymineException e) {
      if (!StoredFiles.isInputError(e)) {
        throw e;
      }
      if (hasCondition) {
        throw new Refusal(
            "Its --where cannot be confirmed: " + e.getMessage(), /* isPermanent= */ false);
      }
      return Optional.empty();
    }
    Set<String> paths =
        snapshot.shards().stream()
            .map(shard -> Objects.requireNonNull(shard.file()).getPath())
            .collect(Collectors.toSet());
    if (paths.equals(plan.files().stream().map(ShardFile::getPath).collect(Collectors.toSet()))
        || (hasCondition && !selectsSameFiles)) {
      return Optional.ofNullable(plan.schema());
    }
    if (hasCondition) {
      throw new Refusal("Its --where now selects other files", /* isPermanent= */ false);
    }
    // Another table has replaced it.
    return Optional.empty();
  }

  /** Returns, by the name of a stored column, one whose collation a data file records. */
  private Map<String, TableColumn> describeDataFiles() {
    Map<String, TableColumn> storedColumns =
        indexColumns(
            stored,
            column -> String.join(".", Objects.requireNonNull(column.field()).paths().getFirst()));
    Map<String, TableColumn> collated = new HashMap<>();
    files.readShards(
        this::readFooter,
        union -> {
          for (TableColumn column : union.schema().columns()) {
            TableColumn storedColumn = storedColumns.get(column.name());
            if (storedColumn != null && column.hasCollation()) {
              collated.put(storedColumn.name(), column);
            }
          }
        });
    return collated;
  }

  private static Map<String, TableColumn> indexColumns(
      TableSchema schema, Function<TableColumn, String> getKey) {
    return schema.columns().stream()
        .collect(Collectors.toMap(getKey, Function.identity(), (first, _) -> first));
  }
}
