package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Request;
import dev.keymine.storage.ReadScope;
import dev.keymine.storage.SchemaUnion;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Infers the schema of a worker's files.
 *
 * @param seed the schema of another worker's files, which has decided the format and the dialect
 * @param scope the files that links may lead to; null for all
 */
public record InferSchema(
    List<ShardFile> files,
    InputOptions options,
    @Nullable SchemaUnion seed,
    @Nullable ReadScope scope)
    implements Request<InferSchema.Result> {
  public InferSchema(List<ShardFile> files, InputOptions options, @Nullable SchemaUnion seed) {
    this(files, options, seed, null);
  }

  /** {@code union} covers the seed too. It is null without a seed if no file has content. */
  public record Result(@Nullable SchemaUnion union) {}
}
