package dev.keymine.engine.snapshot;

import dev.keymine.engine.transport.Request;
import java.util.List;

/** Lists the files that {@code patterns} match under a worker's data root, each file once. */
public record ListFiles(List<String> patterns) implements Request<ListFiles.Result> {
  /** The files in pattern order, and the patterns that matched nothing. */
  public record Result(List<String> paths, List<String> unmatchedPatterns) {}
}
