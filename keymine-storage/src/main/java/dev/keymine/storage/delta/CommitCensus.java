package dev.keymine.storage.delta;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.keymine.storage.spi.InputErrors;
import java.util.Map;

/** Counts the actions of a JSON log file, which stays well-formed if it is cut at a line end. */
final class CommitCensus {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** The metrics of delta-rs that count a commit's actions. */
  private record MetricNames(String added, String removed) {}

  private static final MetricNames FILE_METRICS =
      new MetricNames("num_added_files", "num_removed_files");
  private static final Map<String, MetricNames> METRICS_BY_OPERATION =
      Map.of(
          "WRITE",
          FILE_METRICS,
          "DELETE",
          FILE_METRICS,
          "UPDATE",
          FILE_METRICS,
          "MERGE",
          new MetricNames("num_target_files_added", "num_target_files_removed"),
          "OPTIMIZE",
          new MetricNames("numFilesAdded", "numFilesRemoved"),
          "RESTORE",
          new MetricNames("numRestoredFile", "numRemovedFile"));

  /** Spark's {@code numFiles} cannot be used: it includes empty files, which have no action. */
  private static final String SPARK_ROW_METRIC = "numOutputRows";

  private final String path;
  private JsonNode metrics = MissingNode.getInstance();
  private MetricNames metricNames = FILE_METRICS;
  private long actionCount;
  private long addedCount;
  private long removedCount;
  private long metadataCount;
  private boolean isMerge;

  /** Whether the commit is an append of Spark whose actions so far all state their row counts. */
  private boolean countsRows;

  private long addedRowCount;

  CommitCensus(String path) {
    this.path = path;
  }

  void addAction(JsonNode action) {
    actionCount++;
    addedCount += action.hasNonNull("add") || action.hasNonNull("cdc") ? 1 : 0;
    removedCount += action.hasNonNull("remove") ? 1 : 0;
    metadataCount += action.hasNonNull("metaData") ? 1 : 0;
    JsonNode commitInfo = action.path("commitInfo");
    MetricNames names = METRICS_BY_OPERATION.get(commitInfo.path("operation").asText());
    if (names != null) {
      metricNames = names;
      isMerge = commitInfo.path("operation").asText().equals("MERGE");
      metrics = commitInfo.path("operationMetrics");
      countsRows =
          addedCount == 0
              && metrics.has(SPARK_ROW_METRIC)
              && commitInfo.path("operationParameters").path("mode").asText().equals("Append");
    }
    if (countsRows && action.hasNonNull("add")) {
      addRows(action.path("add").path("stats").asText());
    }
  }

  private void addRows(String statistics) {
    try {
      JsonNode rowCount = MAPPER.readTree(statistics).path("numRecords");
      countsRows = rowCount.isIntegralNumber();
      addedRowCount += rowCount.asLong();
    } catch (JsonProcessingException e) {
      // Statistics are optional, and some writers put values such as NaN into them.
      countsRows = false;
    }
  }

  /** Throws {@code INVALID_INPUT} if actions are missing. Call it at the end of the file. */
  void checkComplete() {
    if (actionCount == 0) {
      throw InputErrors.createInvalidInput(path, "the log file is truncated: it has no action");
    }
    // The count of a MERGE includes the action that changes the schema.
    checkMetric(metricNames.added(), addedCount + (isMerge ? metadataCount : 0), "such actions");
    checkMetric(metricNames.removed(), removedCount, "such actions");
    if (countsRows) {
      checkMetric(SPARK_ROW_METRIC, addedRowCount, "rows");
    }
  }

  private void checkMetric(String name, long count, String unit) {
    if (count < metrics.path(name).asLong()) {
      throw InputErrors.createInvalidInput(
          path,
          "the log file is truncated: it records %s=%s, but has %d %s"
              .formatted(name, metrics.path(name).asText(), count, unit));
    }
  }
}
