package dev.keymine.api.result;

import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.storage.spi.SnapshotSource;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What statements need to find the rows of a listing in their database. Only a listing of a key's
 * whole groups has it, with all columns of a table that has a primary key.
 *
 * @param tableNamesByShard quoted for the dialect
 * @param encodingsByShard of the shards that have a {@link DatabaseSource.Position#encoding}
 */
public record RemovalTarget(
    DatabaseUrl.Dialect dialect,
    Map<String, String> tableNamesByShard,
    Map<String, String> encodingsByShard,
    List<String> primaryKey,
    List<DatabaseSource.ColumnForm> columns) {

  public static RemovalTarget ofSource(SnapshotSource source, DatabaseSource database) {
    Map<String, String> tableNames = new LinkedHashMap<>();
    Map<String, String> encodings = new LinkedHashMap<>();
    for (DatabaseSource.Position position : database.positions()) {
      tableNames.put(position.shard(), position.tableName());
      if (position.encoding() != null) {
        encodings.put(position.shard(), position.encoding());
      }
    }
    return new RemovalTarget(
        DatabaseUrl.Dialect.valueOf(source.kind().name()),
        tableNames,
        encodings,
        database.primaryKey(),
        database.columns());
  }

  /** Returns this target as the lists of text that a listing stores. */
  List<List<String>> encodeLists() {
    return List.of(
        List.of(dialect.name()),
        List.copyOf(tableNamesByShard.keySet()),
        List.copyOf(tableNamesByShard.values()),
        primaryKey,
        columns.stream().map(column -> column.kind().name()).toList(),
        columns.stream().map(column -> column.match().name()).toList(),
        List.copyOf(encodingsByShard.keySet()),
        List.copyOf(encodingsByShard.values()));
  }

  /** A listing of 0.5.0 lacks the encodings. */
  static RemovalTarget decodeLists(List<List<String>> lists) {
    return new RemovalTarget(
        DatabaseUrl.Dialect.valueOf(lists.getFirst().getFirst()),
        decodeMap(lists.get(1), lists.get(2)),
        lists.size() > 6 ? decodeMap(lists.get(6), lists.get(7)) : Map.of(),
        lists.get(3),
        IntStream.range(0, lists.get(4).size())
            .mapToObj(i ->
                new DatabaseSource.ColumnForm(
                    DataType.Kind.valueOf(lists.get(4).get(i)),
                    DatabaseSource.Match.valueOf(lists.get(5).get(i))))
            .toList());
  }

  private static Map<String, String> decodeMap(List<String> keys, List<String> values) {
    Map<String, String> map = new LinkedHashMap<>();
    keys.forEach(key -> map.put(key, values.get(map.size())));
    return map;
  }
}
