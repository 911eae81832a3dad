package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.ShardFile;
import java.util.List;

/** Divides whole Parquet files at their row groups, into ranges of at least {@code minBytes}. */
public record DivideFiles(List<ShardFile> files, long minBytes)
    implements Request<DivideFiles.Result> {
  /** The ranges of all files. */
  public record Result(List<ShardFile> parts) {}
}
