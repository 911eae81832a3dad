package dev.keymine.engine.snapshot;

import dev.keymine.engine.transport.Request;
import dev.keymine.storage.InputOptions;
import dev.keymine.storage.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Infers the schema of a worker's files: of the first CSV file, or of all Parquet files. */
public record InferSchema(List<String> paths, InputOptions options)
    implements Request<InferSchema.Result> {
  /** {@code schema} is null if no file has content. */
  public record Result(@Nullable TableSchema schema) {}
}
