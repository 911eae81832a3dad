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
 */
public record RemovalTarget(
    DatabaseUrl.Dialect dialect,
    Map<String, String> tableNamesByShard,
    List<String> primaryKey,
    List<DatabaseSource.ColumnForm> columns) {

  public static RemovalTarget ofSource(SnapshotSource source, DatabaseSource database) {
    Map<String, String> tableNames = new LinkedHashMap<>();
    database
        .positions()
        .forEach(position -> tableNames.put(position.shard(), position.tableName()));
    return new RemovalTarget(
        DatabaseUrl.Dialect.valueOf(source.kind().name()),
        tableNames,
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
        columns.stream().map(column -> column.match().name()).toList());
  }

  static RemovalTarget decodeLists(List<List<String>> lists) {
    Map<String, String> tableNames = new LinkedHashMap<>();
    lists.get(1).forEach(shard -> tableNames.put(shard, lists.get(2).get(tableNames.size())));
    return new RemovalTarget(
        DatabaseUrl.Dialect.valueOf(lists.getFirst().getFirst()),
        tableNames,
        lists.get(3),
        IntStream.range(0, lists.get(4).size())
            .mapToObj(i ->
                new DatabaseSource.ColumnForm(
                    DataType.Kind.valueOf(lists.get(4).get(i)),
                    DatabaseSource.Match.valueOf(lists.get(5).get(i))))
            .toList());
  }
}
