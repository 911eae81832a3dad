package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.csv.CsvSchemaInference;
import dev.keymine.storage.csv.LineEnds;
import dev.keymine.storage.file.ColumnNames;
import dev.keymine.storage.parquet.InexactIntegers;
import dev.keymine.storage.parquet.ParquetSchemas;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableColumn.Origin;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schema that covers a set of files. Columns are matched by {@linkplain
 * ColumnNames#respellNames name}, and keep the order of their first appearance.
 *
 * @param firstPath the first file with content, which has decided the format and the CSV dialect
 * @param lineEnds null while no file has shown what a carriage return is
 * @param convertedNames the columns that the merge has converted from integers to double. The files
 *     must be inferred again with this union as the seed, which checks their values.
 * @param valuelessNames the Parquet columns that are NULL in every row of the files
 */
public record SchemaUnion(
    TableSchema schema,
    String firstPath,
    LineEnds.@Nullable Evidence lineEnds,
    List<String> convertedNames,
    GeneratedNames generatedNames,
    List<String> valuelessNames) {
  /** Each object costs a few round trips. */
  private static final int MAX_CONCURRENT_OBJECT_COUNT = 16;

  private static final String FIELD_NAME_REASON =
      "a struct field and another column have the same name, and the shards do not all have both in the same order";
  private static final String GENERATED_NAME_REASON =
      "one shard has a column of this name, and in another it stands for a repeated or empty name";

  public SchemaUnion(TableSchema schema, String firstPath) {
    this(schema, firstPath, null, List.of(), GeneratedNames.NONE, List.of());
  }

  /**
   * Returns the union of {@code seed} and {@code files}, or null if {@code seed} is null and no
   * file has content.
   */
  public static @Nullable SchemaUnion inferSchema(
      @Nullable SchemaUnion seed, Storage storage, List<ShardFile> files, InputOptions options) {
    SchemaUnion union = seed;
    for (int start = 0; start < files.size(); ) {
      SchemaUnion known = union;
      boolean concurrent = known != null && FileReference.isS3Path(files.get(start).getPath());
      List<ShardFile> run =
          files.subList(
              start,
              Math.min(files.size(), start + (concurrent ? MAX_CONCURRENT_OBJECT_COUNT : 1)));
      Function<ShardFile, Optional<SchemaUnion>> reader =
          file -> readFile(known, storage, file, options);
      for (Optional<SchemaUnion> single :
          concurrent
              ? Futures.mapConcurrently(run, run.size(), reader)
              : List.of(reader.apply(run.getFirst()))) {
        if (single.isPresent()) {
          union =
              union == null
                  ? single.get()
                  : union.merge(single.get(), options.table().unionByName());
        }
      }
      start += run.size();
    }
    return union;
  }

  private static Optional<SchemaUnion> readFile(
      @Nullable SchemaUnion known, Storage storage, ShardFile shard, InputOptions options) {
    DataFile file = storage.openFile(shard);
    String path = shard.getPath();
    TableSchema schema;
    LineEnds.Evidence lineEnds = null;
    List<String> valuelessNames = List.of();
    if (known != null && known.schema.format() == TableSchema.Format.CSV) {
      try (var _ = ReaderMemory.reserveForDecoder(file)) {
        lineEnds =
            LineEnds.mergeEvidence(known.lineEnds, LineEnds.findEvidence(file, path, options));
        schema = readCsvSchema(file, LineEnds.applyEvidence(known.schema, lineEnds));
      }
    } else if (!ShardReaders.isParquet(file)) {
      schema = CsvSchemaInference.inferSchema(file, options);
      if (schema != null && schema.csvDialect() != null) {
        lineEnds = LineEnds.findEvidence(file, path, options, schema.csvDialect());
      }
    } else {
      ShardReaders.checkParquetOptions(file, options);
      ParquetSchemas.Description description = ParquetSchemas.describeFile(file);
      schema = description.schema();
      valuelessNames = description.valuelessNames();
      if (known != null) {
        schema =
            InexactIntegers.markColumns(
                file,
                shard,
                schema,
                ColumnNames.respellNames(known.convertedNames, schema.listNames()));
      }
    }
    return schema == null
        ? Optional.empty()
        : Optional.of(
            new SchemaUnion(
                schema,
                path,
                lineEnds,
                List.of(),
                GeneratedNames.readNames(file, schema),
                valuelessNames));
  }

  private static @Nullable TableSchema readCsvSchema(DataFile file, TableSchema first) {
    List<TableColumn> columns = new ArrayList<>();
    for (String name : ShardReaders.readColumnNames(file, first)) {
      columns.add(new TableColumn(name, DataType.TEXT, null));
    }
    return columns.isEmpty() ? null : first.withColumns(columns);
  }

  /** {@code unionByName} is {@code TableOptions.unionByName}. */
  public SchemaUnion merge(SchemaUnion other, boolean unionByName) {
    SchemaUnion respelled = other.respellNames(schema.listNames());
    SchemaUnion retyped = respelled.adoptTypes(this);
    return adoptTypes(retyped).mergeAligned(retyped, unionByName);
  }

  /** Returns this union with the type of {@code other} for each column that has no value here. */
  private SchemaUnion adoptTypes(SchemaUnion other) {
    if (valuelessNames.isEmpty() || schema.equals(other.schema)) {
      return this;
    }
    Map<String, DataType> otherTypes = new HashMap<>();
    other.schema.columns().forEach(column -> otherTypes.put(column.name(), column.type()));
    Set<String> names = Set.copyOf(valuelessNames);
    Set<String> otherNames = Set.copyOf(other.valuelessNames);
    List<TableColumn> columns = new ArrayList<>(schema.columns());
    columns.replaceAll(column -> {
      DataType type = otherTypes.get(column.name());
      if (!names.contains(column.name()) || column.hasNestedValues()) {
        return column;
      }
      if (other.schema.isStruct(column.name()) && !schema.hasStructFields(column.name())) {
        return column.withType(DataType.of(DataType.Kind.NULL));
      }
      return type == null
              || (otherNames.contains(column.name()) && type.merge(column.type()) != null)
          ? column
          : column.withType(type);
    });
    return new SchemaUnion(
        schema.withColumns(columns),
        firstPath,
        lineEnds,
        convertedNames,
        generatedNames,
        valuelessNames);
  }

  /** Returns the columns of this union that have no value in either. */
  private Stream<String> streamValuelessNames(SchemaUnion other) {
    Set<String> valuedNames = new HashSet<>(other.schema.listNames());
    other.valuelessNames.forEach(valuedNames::remove);
    return valuelessNames.stream().filter(name -> !valuedNames.contains(name));
  }

  private SchemaUnion respellNames(List<String> tableNames) {
    List<String> names = ColumnNames.respellNames(schema.listNames(), tableNames);
    return names.equals(schema.listNames())
        ? this
        : new SchemaUnion(
            schema.withSpellings(names),
            firstPath,
            lineEnds,
            ColumnNames.respellNames(convertedNames, names),
            new GeneratedNames(
                ColumnNames.respellNames(generatedNames.names(), names),
                ColumnNames.respellNames(generatedNames.conflictingNames(), names)),
            ColumnNames.respellNames(valuelessNames, names));
  }

  private SchemaUnion mergeAligned(SchemaUnion other, boolean unionByName) {
    LineEnds.Evidence mergedLineEnds = LineEnds.mergeEvidence(lineEnds, other.lineEnds);
    GeneratedNames mergedNames =
        generatedNames.mergeNames(schema, other.generatedNames, other.schema);
    TableSchema merged =
        markConflicts(
            mergeSchemas(other, unionByName), mergedNames.conflictingNames(), unionByName);
    return new SchemaUnion(
        LineEnds.applyEvidence(merged, mergedLineEnds).addColumnTypes(other.schema.columnTypes()),
        firstPath,
        mergedLineEnds,
        Stream.of(
                convertedNames,
                other.convertedNames,
                InexactIntegers.listConvertedNames(schema, merged),
                InexactIntegers.listConvertedNames(other.schema, merged))
            .flatMap(List::stream)
            .distinct()
            .toList(),
        mergedNames,
        Stream.concat(streamValuelessNames(other), other.streamValuelessNames(this))
            .distinct()
            .toList());
  }

  /** The headers {@code x,x} and {@code x,x_2} match only if all files have the same columns. */
  private static TableSchema markConflicts(
      TableSchema schema, List<String> conflictingNames, boolean unionByName) {
    if (!unionByName
        && schema.columns().stream().allMatch(column -> column.origin() == Origin.EVERY_FILE)) {
      return schema;
    }
    return schema.withColumns(
        schema.columns().stream()
            .map(column ->
                conflictingNames.contains(column.name()) && !column.hasNestedValues()
                    ? markAmbiguous(column, GENERATED_NAME_REASON)
                    : column)
            .toList());
  }

  private TableSchema mergeSchemas(SchemaUnion other, boolean unionByName) {
    if (schema.equals(other.schema)) {
      return schema;
    }
    if (schema.format() != other.schema.format()) {
      throw other.createError("the format is not Parquet, but the first shard's is");
    }
    Map<String, TableColumn> remaining = new LinkedHashMap<>();
    for (TableColumn column : other.schema.columns()) {
      remaining.put(column.name(), column);
    }
    List<TableColumn> columns = new ArrayList<>();
    for (TableColumn column : schema.columns()) {
      TableColumn match = remaining.remove(column.name());
      columns.add(
          match == null
              ? column.markMissing(other.firstPath, unionByName)
              : ParquetSchemas.mergeColumns(column, match, other.firstPath));
    }
    for (TableColumn column : remaining.values()) {
      columns.add(column.markMissing(firstPath, unionByName));
    }
    columns.replaceAll(column ->
        hasStructConflict(column, schema, other.schema)
                || hasStructConflict(column, other.schema, schema)
            ? new TableColumn(
                column.name(),
                DataType.MIXED,
                "it is a struct in some shards, and not in others",
                column.origin())
            : column);
    if (columns.stream().noneMatch(column -> column.origin() == Origin.EVERY_FILE)) {
      throw other.createError(
          ColumnNames.describeMismatch(other.schema.listNames(), schema.listNames())
              + (schema.format() == TableSchema.Format.PARQUET
                  ? ""
                  : "; all shards need the same format, delimiter and --encoding, and shards without a header need --no-header"));
    }
    InputErrors.checkColumnCount("The union of the files", columns.size());
    return mergePaths(columns, other);
  }

  /**
   * Returns the schema of {@code columns} with the paths of both unions. The field {@code b} of a
   * struct {@code a} matches a column {@code a.b} of another file, unless some file has both: the
   * suffix that one of them then gets depends on the file.
   */
  private TableSchema mergePaths(List<TableColumn> columns, SchemaUnion other) {
    Map<String, Set<List<String>>> pathsByName = new HashMap<>();
    for (TableSchema source : List.of(schema, other.schema)) {
      for (TableColumn column : source.columns()) {
        pathsByName
            .computeIfAbsent(column.name(), _ -> new LinkedHashSet<>())
            .addAll(source.listPaths(column));
      }
    }
    List<List<List<String>>> paths =
        columns.stream()
            .map(column -> List.copyOf(Objects.requireNonNull(pathsByName.get(column.name()))))
            .toList();
    List<TableColumn> merged = new ArrayList<>(columns);
    for (int i = 0; i < paths.size(); i++) {
      for (int j = 0; paths.get(i).size() > 1 && j < paths.size(); j++) {
        if (i != j && !Collections.disjoint(paths.get(i), paths.get(j))) {
          merged.set(i, markAmbiguous(columns.get(i), FIELD_NAME_REASON));
          merged.set(j, markAmbiguous(columns.get(j), FIELD_NAME_REASON));
        }
      }
    }
    return schema.withColumns(merged).withAlternativePaths(paths);
  }

  /** The type is not "mixed", since listings show the values of such a column. */
  private static TableColumn markAmbiguous(TableColumn column, String reason) {
    return new TableColumn(column.name(), DataType.NESTED, reason, column.origin());
  }

  private static boolean hasStructConflict(
      TableColumn column, TableSchema flat, TableSchema nested) {
    return column.origin() == Origin.SOME_FILES
        && column.type().kind() != DataType.Kind.NULL
        && nested.isStruct(column.name())
        && !flat.hasStructFields(column.name());
  }

  private KeymineException createError(String cause) {
    return new KeymineException(ErrorCode.INVALID_INPUT, firstPath + ": " + cause);
  }
}
