package dev.keymine.storage.delta;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.keymine.storage.spi.InputErrors;
import java.util.Set;

/** Counts the actions of a JSON log file, which stays well-formed if it is cut at a line end. */
final class CommitCensus {
  /** For these, the metrics of delta-rs are counts of the commit's actions. */
  private static final Set<String> COUNTED_OPERATIONS = Set.of("WRITE", "DELETE", "UPDATE");

  private final String path;
  private JsonNode metrics = MissingNode.getInstance();
  private long actionCount;
  private long addedCount;
  private long removedCount;

  CommitCensus(String path) {
    this.path = path;
  }

  void addAction(JsonNode action) {
    actionCount++;
    addedCount += action.hasNonNull("add") || action.hasNonNull("cdc") ? 1 : 0;
    removedCount += action.hasNonNull("remove") ? 1 : 0;
    if (COUNTED_OPERATIONS.contains(action.path("commitInfo").path("operation").asText())) {
      metrics = action.path("commitInfo").path("operationMetrics");
    }
  }

  /** Throws {@code INVALID_INPUT} if actions are missing. Call it at the end of the file. */
  void checkComplete() {
    if (actionCount == 0) {
      throw InputErrors.createInvalidInput(path, "the log file is truncated: it has no action");
    }
    checkMetric("num_added_files", addedCount);
    checkMetric("num_removed_files", removedCount);
  }

  private void checkMetric(String name, long count) {
    if (count < metrics.path(name).asLong()) {
      throw InputErrors.createInvalidInput(
          path,
          "the log file is truncated: it records %s=%s, but has %d such actions"
              .formatted(name, metrics.path(name).asText(), count));
    }
  }
}
