package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;

/** Divides whole files of {@code schema} into ranges of at least {@code minBytes}. */
public record DivideFiles(List<ShardFile> files, TableSchema schema, long minBytes)
    implements Request<DivideFiles.Result> {
  /** The ranges of all files. */
  public record Result(List<ShardFile> parts) {}
}
