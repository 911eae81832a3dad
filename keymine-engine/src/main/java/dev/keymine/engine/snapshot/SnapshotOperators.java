package dev.keymine.engine.snapshot;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.transport.RequestRouter;
import dev.keymine.engine.worker.WorkerContext;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.TableSchema;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The worker side of {@link SnapshotBuilder}, and row look-ups. */
public final class SnapshotOperators {
  private final WorkerContext context;

  public SnapshotOperators(WorkerContext context) {
    this.context = context;
  }

  public void registerHandlers(RequestRouter router) {
    router.register(ListFiles.class, request -> request.listUnder(context.dataRoot()));
    router.register(CheckFiles.class, this::checkFiles);
    router.register(InferSchema.class, this::inferSchema);
    router.register(ReadRow.class, this::readRow);
  }

  private Acknowledgement checkFiles(CheckFiles request) {
    Map<Path, String> paths = new HashMap<>();
    for (String path : request.paths()) {
      String previousPath = paths.put(context.dataRoot().resolveFile(path), path);
      if (previousPath != null) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "The manifest lists one file twice, as " + previousPath + " and as " + path);
      }
    }
    return Acknowledgement.INSTANCE;
  }

  private InferSchema.Result inferSchema(InferSchema request) {
    TableSchema merged = null;
    for (String path : request.paths()) {
      TableSchema schema =
          ShardReaders.inferSchema(context.dataRoot().resolveFile(path), request.options());
      if (schema != null) {
        merged = merged == null ? schema : ShardReaders.mergeSchemas(merged, schema, path);
        if (merged.csvDialect() != null) {
          break;
        }
      }
    }
    return new InferSchema.Result(merged);
  }

  private ReadRow.Result readRow(ReadRow request) {
    return new RowLookup(request)
        .readRow(context.dataRoot().resolveFile(request.path()), context.getCompute(request.tag()));
  }
}
