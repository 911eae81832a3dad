package dev.keymine.engine.snapshot;

import dev.keymine.engine.transport.Request;
import dev.keymine.storage.DataRoot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Lists the files that {@code patterns} match under a worker's data root, each file once. */
public record ListFiles(List<String> patterns) implements Request<ListFiles.Result> {
  /** The files in pattern order, and the patterns that matched nothing. */
  public record Result(List<String> paths, List<String> unmatchedPatterns) {}

  public Result listUnder(DataRoot dataRoot) {
    Map<Path, String> paths = new LinkedHashMap<>();
    List<String> unmatchedPatterns = new ArrayList<>();
    for (String pattern : patterns) {
      List<String> matches = dataRoot.listFiles(pattern);
      if (matches.isEmpty()) {
        unmatchedPatterns.add(pattern);
      }
      for (String path : matches) {
        paths.putIfAbsent(dataRoot.resolveFile(path), path);
      }
      SnapshotFiles.checkFileCount(paths.size());
    }
    return new Result(List.copyOf(paths.values()), unmatchedPatterns);
  }
}
