package dev.keymine.engine.encoding.store;

import dev.keymine.engine.encoding.ColumnVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * The column files of each shard, and the shards that use each file. A file is deleted with its
 * last user. Not thread-safe.
 */
final class ColumnFileIndex {
  private final NavigableMap<ShardKey, List<ColumnFile>> filesByShard = new TreeMap<>();
  private final IdentityHashMap<ColumnFile, Set<ShardKey>> usersByFile = new IdentityHashMap<>();
  private final Map<String, NavigableSet<ShardKey>> shardsByLookupKey = new HashMap<>();

  /** Adds {@code file} to a shard, in place of any files with other chunks. */
  void addUser(ShardKey key, ColumnFile file) {
    for (ColumnFile other : listFiles(key)) {
      if (!Arrays.equals(other.chunkRowCounts(), file.chunkRowCounts())
          || !other.content().lookupKey().equals(file.content().lookupKey())) {
        removeUser(key, other);
      }
    }
    filesByShard.computeIfAbsent(key, _ -> new ArrayList<>()).add(file);
    usersByFile.computeIfAbsent(file, _ -> new TreeSet<>()).add(key);
    shardsByLookupKey.computeIfAbsent(file.content().lookupKey(), _ -> new TreeSet<>()).add(key);
  }

  void removeUser(ShardKey key, ColumnFile file) {
    List<ColumnFile> files = Objects.requireNonNull(filesByShard.get(key));
    files.removeIf(other -> other.store().equals(file.store()));
    if (files.isEmpty()) {
      filesByShard.remove(key);
      String lookupKey = file.content().lookupKey();
      Objects.requireNonNull(shardsByLookupKey.get(lookupKey)).remove(key);
      shardsByLookupKey.remove(lookupKey, Set.of());
    }
    Set<ShardKey> users = Objects.requireNonNull(usersByFile.get(file));
    users.remove(key);
    if (users.isEmpty()) {
      usersByFile.remove(file);
      file.store().delete();
    } else {
      file.store().getFile().removeLink(key.formatLabel());
    }
  }

  void removeFile(ColumnFile file) {
    listUsers(file).forEach(key -> removeUser(key, file));
  }

  List<ShardKey> listUsers(ColumnFile file) {
    return List.copyOf(usersByFile.getOrDefault(file, Set.of()));
  }

  List<ColumnFile> listAllFiles() {
    return List.copyOf(usersByFile.keySet());
  }

  List<ColumnFile> listFiles(ShardKey key) {
    return List.copyOf(filesByShard.getOrDefault(key, List.of()));
  }

  /** Passes each file of a snapshot to {@code action}, which may remove it from that shard. */
  void forEachFile(String snapshotId, BiConsumer<ShardKey, ColumnFile> action) {
    for (ShardKey key :
        List.copyOf(
            filesByShard
                .subMap(new ShardKey(snapshotId, 0), new ShardKey(snapshotId, Integer.MAX_VALUE))
                .keySet())) {
      listFiles(key).forEach(file -> action.accept(key, file));
    }
  }

  List<String> listSnapshotIds() {
    return filesByShard.keySet().stream().map(ShardKey::snapshotId).distinct().toList();
  }

  Set<String> getLookupKeys() {
    return shardsByLookupKey.keySet();
  }

  /** Returns the shards with {@code lookupKey} that have all their columns, the newest first. */
  List<ShardKey> listCompleteShards(String lookupKey, int columnCount) {
    return shardsByLookupKey
        .getOrDefault(lookupKey, Collections.emptyNavigableSet())
        .reversed()
        .stream()
        .filter(key ->
            listFiles(key).stream()
                    .flatMap(file -> file.columns().keySet().stream())
                    .map(ColumnVersion::columnIndex)
                    .distinct()
                    .count()
                == columnCount)
        .toList();
  }

  /** Forgets all files, and leaves them on disk. */
  void clear() {
    filesByShard.clear();
    usersByFile.clear();
    shardsByLookupKey.clear();
  }
}
