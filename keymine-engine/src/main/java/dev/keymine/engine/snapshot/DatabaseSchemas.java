package dev.keymine.engine.snapshot;

import dev.keymine.storage.database.TableLayout;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.DatabaseType;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spool.SpoolWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares the tables of a snapshot's database shards, and combines them into its schema. */
record DatabaseSchemas(List<DatabaseUrl> urls, List<TableLayout> layouts) {
  private static final String KEYLESS_REASON =
      "the server returns no collation weights for one of its values, which is malformed, or so long that max_allowed_packet must be raised";

  /** Throws {@code INVALID_INPUT} if two shards are the same table, or have different columns. */
  void checkLayouts() {
    Map<String, Integer> shardIndexesByStorageId = new HashMap<>();
    for (int i = 0; i < urls.size(); i++) {
      for (String storageId : layouts.get(i).storageIds()) {
        Integer otherIndex = shardIndexesByStorageId.put(storageId, i);
        if (otherIndex != null) {
          throw InputErrors.createInvalidInput(
              urls.get(i), "its rows are also those of " + urls.get(otherIndex));
        }
      }
      checkColumns(0, i);
      checkColumns(i, 0);
    }
    // A narrow unsigned integer is comparable with a signed and a wide one, and those are not.
    listColumnNames().stream()
        .map(this::findWidestIndex)
        .filter(index -> index > 0)
        .distinct()
        .forEach(index -> IntStream.range(0, urls.size()).forEach(i -> checkColumns(index, i)));
  }

  /** Returns the index of the first shard whose type of the column has the values of all. */
  private int findWidestIndex(String name) {
    TableLayout.Column first = layouts.getFirst().getColumn(name);
    return !first.isUnsignedInteger()
        ? 0
        : IntStream.range(0, layouts.size())
            .filter(i -> layouts.get(i).getColumn(name).type().kind() == DataType.Kind.UINT64)
            .findFirst()
            .orElse(0);
  }

  private List<TableLayout.Column> listColumns() {
    return listColumnNames().stream()
        .map(name -> layouts.get(findWidestIndex(name)).getColumn(name))
        .toList();
  }

  private void checkColumns(int expectedIndex, int actualIndex) {
    Map<String, TableLayout.Column> actualColumns = new HashMap<>();
    layouts.get(actualIndex).columns().forEach(column -> actualColumns.put(column.name(), column));
    for (TableLayout.Column expected : layouts.get(expectedIndex).columns()) {
      TableLayout.Column actual = actualColumns.get(expected.name());
      if (actual == null || !actual.isComparableWith(expected)) {
        throw InputErrors.createInvalidInput(
            urls.get(actualIndex),
            "column '%s' is %s, but %s in %s"
                .formatted(
                    expected.name(),
                    actual == null ? "missing" : actual.describeType(),
                    expected.describeType(),
                    urls.get(expectedIndex)));
      }
    }
  }

  List<DatabaseSource.ColumnForm> listColumnForms() {
    return listColumns().stream()
        .map(column -> new DatabaseSource.ColumnForm(column.type().kind(), column.match()))
        .toList();
  }

  List<String> listColumnNames() {
    return layouts.getFirst().listNames();
  }

  /** Returns no columns unless all shards have the same key. */
  List<String> findPrimaryKey() {
    List<String> key = layouts.getFirst().primaryKey();
    return layouts.stream()
            .allMatch(layout -> Set.copyOf(layout.primaryKey()).equals(Set.copyOf(key)))
        ? key
        : List.of();
  }

  /**
   * A column with a special value is read as text. Its declared type then makes a comparison with
   * that value an error, where text would give another answer than the database.
   */
  TableSchema createSchema(List<SpoolWriter.Summary> summaries) {
    Set<Integer> specialIndexes = new HashSet<>();
    Map<Integer, String> reasonsByIndex = findAmbiguousText(summaries);
    for (SpoolWriter.Summary summary : summaries) {
      specialIndexes.addAll(summary.specialColumnIndexes());
      summary.keylessColumnIndexes().forEach(index -> reasonsByIndex.put(index, KEYLESS_REASON));
    }
    List<TableColumn> columns = new ArrayList<>();
    Map<String, String> declaredTypes = new TreeMap<>();
    Map<String, DatabaseType> databaseTypes = new TreeMap<>();
    for (TableLayout.Column column : listColumns()) {
      String reason = reasonsByIndex.get(columns.size());
      if (reason != null) {
        columns.add(new TableColumn(column.name(), column.type(), reason));
        continue;
      }
      boolean isSpecial = specialIndexes.contains(columns.size());
      columns.add(
          new TableColumn(
              column.name(),
              isSpecial ? DataType.TEXT : column.type(),
              column.unsupportedReason()));
      DatabaseType databaseType =
          isSpecial && column.members() == null
              ? DatabaseType.ofValues(getDeclaration(column.type()))
              : column.databaseType();
      if (databaseType != null) {
        databaseTypes.put(column.name(), databaseType);
        String declaredType =
            column.members() != null
                ? mergeEnumTypes(column, isSpecial)
                : databaseType.findDeclaration();
        if (declaredType != null) {
          declaredTypes.put(column.name(), declaredType);
        }
      }
    }
    return new TableSchema(
        columns, TableSchema.Format.SPOOL, null, Map.of(), declaredTypes, databaseTypes);
  }

  /**
   * Returns, by column index, why text of an unknown encoding cannot be compared with that of
   * another shard. Equal bytes and equal characters agree only for ASCII, and for UTF-8 beside
   * UTF-8.
   */
  private Map<Integer, String> findAmbiguousText(List<SpoolWriter.Summary> summaries) {
    Map<Integer, String> reasonsByIndex = new HashMap<>();
    for (String encoding :
        layouts.stream().map(TableLayout::encoding).filter(Objects::nonNull).distinct().toList()) {
      if (!encoding.equals(DatabaseSource.Position.UNDECLARED_ENCODING)) {
        boolean isUtf8 = encoding.equals("UTF8");
        String reason =
            "a shard with the encoding SQL_ASCII has text that is not %s, and another shard has the encoding %s, so it is unknown which of their values are equal"
                .formatted(isUtf8 ? "UTF-8" : "ASCII", encoding);
        for (SpoolWriter.Summary summary : summaries) {
          (isUtf8 ? summary.nonUtf8ColumnIndexes() : summary.nonAsciiColumnIndexes())
              .forEach(index -> reasonsByIndex.put(index, reason));
        }
      }
    }
    return reasonsByIndex;
  }

  /** Enums whose members differ between the shards have no common order. */
  private String mergeEnumTypes(TableLayout.Column column, boolean hasEmptyValue) {
    List<String> members = Objects.requireNonNull(column.members());
    if (members.isEmpty()
        || !layouts.stream()
            .allMatch(layout -> members.equals(layout.getColumn(column.name()).members()))) {
      return TableSchema.UNKNOWN_ENUM;
    }
    // MySQL's error value precedes the members.
    return Stream.concat(
            hasEmptyValue && !members.contains("") ? Stream.of("") : Stream.empty(),
            members.stream())
        .map(member -> '"' + member.replace("\"", "\"\"") + '"')
        .collect(Collectors.joining(",", "enum:", ""));
  }

  private static String getDeclaration(DataType type) {
    return switch (type.kind()) {
      case DATE -> "date";
      case TIMESTAMP -> "timestamp";
      case TIMESTAMP_UTC -> "timestamptz";
      case DURATION -> "duration";
      default -> "decimal";
    };
  }
}
