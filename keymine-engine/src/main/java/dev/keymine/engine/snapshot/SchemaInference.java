package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.PartitionDirectories;
import dev.keymine.storage.SchemaUnion;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides the schema of a snapshot from the files of all workers. */
record SchemaInference(
    WorkerCalls calls, Map<String, List<String>> pathsByWorker, SnapshotDefinition definition) {
  /** The first file with content decides the format and the dialect; all files give the columns. */
  TableSchema inferSchema() {
    TableSchema schema = null;
    while (schema == null) {
      schema = calls.tryCalls(this::inferOnLiveWorkers);
    }
    return schema;
  }

  private TableSchema inferOnLiveWorkers() {
    List<String> paths = new ArrayList<>();
    pathsByWorker.values().forEach(paths::addAll);
    Deque<String> remainingIds = new ArrayDeque<>(pathsByWorker.keySet());
    remainingIds.removeIf(workerId -> !calls.isLive(workerId));
    SchemaUnion union = null;
    while (union == null && !remainingIds.isEmpty()) {
      union = inferOnWorker(remainingIds.removeFirst(), null).union();
    }
    if (union == null) {
      calls.checkNoLoss();
    }
    SchemaUnion seed = union;
    return mergeResults(
        seed,
        WorkerCalls.mapWorkers(remainingIds, workerId -> inferOnWorker(workerId, seed)),
        paths,
        definition,
        merged ->
            WorkerCalls.mapWorkers(
                pathsByWorker.keySet().stream().filter(calls::isLive).toList(),
                workerId -> inferOnWorker(workerId, merged)));
  }

  private InferSchema.Result inferOnWorker(String workerId, @Nullable SchemaUnion seed) {
    List<ShardFile> files = new ArrayList<>();
    for (String path : Objects.requireNonNull(pathsByWorker.get(workerId))) {
      files.add(ShardFile.ofLocalPath(path));
    }
    return calls.call(workerId, new InferSchema(files, definition.inputOptions(), seed));
  }

  /**
   * Returns the schema of the table at {@code paths}.
   *
   * @param seed of the first files; null if no file has content
   * @param results of the other files, each inferred with {@code seed}
   * @param inferAllFiles infers every file again with the given seed, to check converted columns
   */
  static TableSchema mergeResults(
      @Nullable SchemaUnion seed,
      List<InferSchema.Result> results,
      List<String> paths,
      SnapshotDefinition definition,
      Function<SchemaUnion, List<InferSchema.Result>> inferAllFiles) {
    InputOptions options = definition.inputOptions();
    if (seed == null) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT,
          "The table has no columns: %s and any other file have no content%s"
              .formatted(
                  paths.getFirst(),
                  options.skipLineCount() > 0
                      ? " after --skip-lines " + options.skipLineCount()
                      : ""));
    }
    SchemaUnion union = mergeUnions(seed, results, options);
    if (!union.convertedNames().isEmpty()) {
      union = mergeUnions(union, inferAllFiles.apply(union), options);
    }
    return PartitionDirectories.appendColumns(
        union.schema(), definition.patterns(), paths, options.table());
  }

  /**
   * Returns {@code schema}, unless some file lacks one of its columns. A stored snapshot serves
   * later jobs, which would fail on that column and cannot add {@code --union-by-name}.
   */
  static TableSchema requireEveryColumn(TableSchema schema) {
    for (TableColumn column : schema.columns()) {
      if (column.needsUnionByName()) {
        throw new KeymineException(
            ErrorCode.INVALID_INPUT,
            "The files differ in column '%s': %s"
                .formatted(column.name(), column.unsupportedReason()));
      }
    }
    return schema;
  }

  private static SchemaUnion mergeUnions(
      SchemaUnion seed, List<InferSchema.Result> results, InputOptions options) {
    SchemaUnion union = seed;
    for (InferSchema.Result result : results) {
      union = union.merge(Objects.requireNonNull(result.union()), options.table().unionByName());
    }
    return union;
  }
}
