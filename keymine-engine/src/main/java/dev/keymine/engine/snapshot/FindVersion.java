package dev.keymine.engine.snapshot;

import dev.keymine.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for the file that defines the current version of a worker's table at {@code patterns}. */
public record FindVersion(List<String> patterns) implements Request<FindVersion.Result> {
  /** {@code metadataPath} is null if the table has no commit. */
  public record Result(@Nullable String metadataPath) {}
}
