package dev.keymine.engine.snapshot;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.InputErrors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The workers that have a Delta or Iceberg table in a directory. Only one worker's metadata is
 * read, so the others must be known to have the same table at the path, or nothing.
 */
final class TableHolders {
  private final WorkerCalls calls;
  private final List<String> patterns;
  private final List<String> holderIds = new ArrayList<>();
  private final List<String> otherIds = new ArrayList<>();

  /** Asks each worker of {@code calls} whether {@code path} is a table. */
  TableHolders(WorkerCalls calls, String path) {
    this.calls = calls;
    patterns = List.of(path);
    calls
        .callWorkers(calls.listLiveIds(), new FindTable(patterns))
        .forEach((workerId, result) -> (result.found() ? holderIds : otherIds).add(workerId));
  }

  /** Returns the holders that have answered every request. */
  List<String> listIds() {
    return holderIds.stream().filter(calls::isLive).toList();
  }

  /** Refuses plain files at the path, which may be shards that the table lacks. */
  void checkNoOtherFiles() {
    var _ =
        WorkerCalls.mapWorkers(
            otherIds,
            workerId -> {
              List<String> paths = listFiles(workerId);
              if (!paths.isEmpty()) {
                throw InputErrors.createInvalidInput(
                    patterns.getFirst(),
                    "it is a Delta or Iceberg table on %s, but %s has plain files there, such as %s. The workers must share one directory, or have equal copies"
                        .formatted(holderIds.getFirst(), workerId, paths.getFirst()));
              }
              return paths;
            });
  }

  private List<String> listFiles(String workerId) {
    try {
      ListFiles.Result listing = calls.tryCall(workerId, new ListFiles(patterns));
      return listing == null ? List.of() : listing.paths();
    } catch (KeymineException e) {
      // An absolute path may lie under the data roots of only some workers.
      if (e.getCode() == ErrorCode.PERMISSION_DENIED && patterns.getFirst().startsWith("/")) {
        return List.of();
      }
      throw e;
    }
  }

  /**
   * Requires equal copies of {@code metadataPath} on all holders, and with {@code isCurrent} also
   * of each holder's newest metadata file. Holders that share one directory pass even if a writer
   * commits between their answers.
   */
  void checkSameTable(String metadataPath, boolean isCurrent) {
    if (holderIds.size() == 1) {
      return;
    }
    Set<String> paths = new LinkedHashSet<>(List.of(metadataPath));
    if (isCurrent) {
      for (FindVersion.Result version :
          calls.callWorkers(listIds(), new FindVersion(patterns)).values()) {
        if (version.metadataPath() != null) {
          paths.add(version.metadataPath());
        }
      }
    }
    paths.forEach(this::checkEqualCopies);
  }

  private void checkEqualCopies(String path) {
    Collection<ComputeChecksum.Result> checksums;
    try {
      checksums = calls.callWorkers(listIds(), new ComputeChecksum(path)).values();
    } catch (KeymineException e) {
      throw e.getCode() == ErrorCode.INVALID_INPUT
          ? createDifferenceError(String.valueOf(e.getMessage()))
          : e;
    }
    if (Set.copyOf(checksums).size() > 1) {
      throw createDifferenceError(path + " differs");
    }
  }

  private KeymineException createDifferenceError(String difference) {
    return new KeymineException(
        ErrorCode.INVALID_INPUT,
        "The workers have different tables at %s: %s. They must share one directory, or have equal copies"
            .formatted(patterns.getFirst(), difference));
  }
}
