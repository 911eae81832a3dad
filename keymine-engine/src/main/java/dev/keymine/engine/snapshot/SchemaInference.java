package dev.keymine.engine.snapshot;

import dev.keymine.api.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.PartitionDirectories;
import dev.keymine.storage.SchemaUnion;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides the schema of a snapshot from the files of all workers. */
record SchemaInference(
    WorkerCalls calls, Map<String, List<String>> pathsByWorker, SnapshotDefinition definition) {
  /** The first file with content decides the format and the dialect; all files give the columns. */
  TableSchema inferSchema() {
    InputOptions options = definition.inputOptions();
    List<String> paths = new ArrayList<>();
    pathsByWorker.values().forEach(paths::addAll);
    Deque<String> remainingIds = new ArrayDeque<>(pathsByWorker.keySet());
    SchemaUnion union = null;
    while (union == null && !remainingIds.isEmpty()) {
      union = inferOnWorker(remainingIds.removeFirst(), null);
    }
    if (union == null) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT,
          "The table has no columns: %s and any other file have no content%s"
              .formatted(
                  paths.getFirst(),
                  options.skipLineCount() > 0
                      ? " after --skip-lines " + options.skipLineCount()
                      : ""));
    }
    SchemaUnion seed = union;
    for (SchemaUnion other :
        WorkerCalls.mapWorkers(
            remainingIds, workerId -> Objects.requireNonNull(inferOnWorker(workerId, seed)))) {
      union = union.merge(other, options.table().unionByName());
    }
    return PartitionDirectories.appendColumns(
        union.schema(), definition.patterns(), paths, options.table());
  }

  private @Nullable SchemaUnion inferOnWorker(String workerId, @Nullable SchemaUnion seed) {
    List<String> paths = Objects.requireNonNull(pathsByWorker.get(workerId));
    return calls.call(workerId, new InferSchema(paths, definition.inputOptions(), seed)).union();
  }
}
