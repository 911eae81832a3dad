package dev.keymine.cli.terminal;

import static dev.keymine.cli.terminal.TextTable.formatCount;

import dev.keymine.client.json.JsonObject;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Describes the JSON status of a job in words. */
public final class JobText {
  private static final int MAX_NAMED_SHARD_COUNT = 10;

  private JobText() {}

  /** Returns the lines of {@code job status}. */
  public static String formatStatus(JsonObject job) {
    List<List<String>> rows = new ArrayList<>();
    for (String name :
        List.of(
            "id",
            "kind",
            "snapshot",
            "snapshot_id",
            "owner",
            "state",
            "verdict",
            "reason",
            "message",
            "queue_position",
            "unreachable_shards",
            "key_count",
            "dependency_count",
            "result_checksum",
            "result_version",
            "result_warning",
            "reused_job",
            "submitted_at")) {
      String value = TextTable.formatValue(job.get(name));
      if (!value.equals("-")) {
        rows.add(List.of(name, value));
      }
    }
    if (job.hasValue("previous")) {
      rows.add(List.of("previous", formatReuse(job.getObject("previous"))));
    } else if (job.hasValue("no_previous_reason") && !job.hasValue("reused_job")) {
      rows.add(List.of("previous", "none: " + job.getString("no_previous_reason")));
    }
    rows.add(List.of("levels_checked", formatLevels(job)));
    if (job.hasValue("progress")) {
      rows.add(List.of("progress", formatProgress(job.getObject("progress"))));
      List<JsonObject> steps = job.getObject("progress").getObjects("steps");
      for (int i = 0; i < steps.size(); i++) {
        rows.add(List.of("step " + (i + 1), formatStep(steps.get(i))));
      }
    }
    JsonObject statistics = job.getObject("stats");
    rows.add(List.of("row_count", formatCount(statistics.getLong("row_count"))));
    rows.add(List.of("elapsed", formatSeconds(statistics.getDouble("elapsed_seconds"))));
    return TextTable.formatRows(rows);
  }

  public static boolean hasInterimResult(JsonObject job) {
    return !job.getList("interim_levels").isEmpty();
  }

  static String formatProgress(JsonObject progress) {
    StringJoiner parts = new StringJoiner(", ", progress.getString("phase") + ": ", "");
    parts.setEmptyValue(progress.getString("phase"));
    if (progress.getLong("pivot_count") > 0) {
      parts.add(
          "pivot "
              + progress.getLong("finished_pivot_count")
              + "/"
              + progress.getLong("pivot_count"));
    }
    if (progress.hasValue("remaining_seconds")) {
      parts.add("~" + formatSeconds(Math.ceil(progress.getDouble("remaining_seconds"))) + " left");
    }
    if (!progress.getList("levels_checked").isEmpty()) {
      parts.add("levels " + formatLevels(progress));
      parts.add(formatCount(progress.getLong("key_count")) + " keys");
      parts.add(formatCount(progress.getLong("dependency_count")) + " FDs");
    }
    return parts.toString();
  }

  static String formatLevels(JsonObject status) {
    return formatLevels(status.getList("levels_checked").size() - 1);
  }

  public static String formatLevels(int checkedLevel) {
    return checkedLevel < 0 ? "none" : checkedLevel == 0 ? "0" : "0-" + checkedLevel;
  }

  public static String formatShards(List<String> shardIds) {
    int namedCount = Math.min(shardIds.size(), MAX_NAMED_SHARD_COUNT);
    return String.join(", ", shardIds.subList(0, namedCount))
        + (namedCount < shardIds.size() ? " and " + (shardIds.size() - namedCount) + " more" : "");
  }

  private static String formatReuse(JsonObject reuse) {
    String text =
        "job %s: %s old rows, %s new rows, %s agree sets"
            .formatted(
                reuse.getString("job"),
                formatCount(reuse.getLong("old_row_count")),
                formatCount(reuse.getLong("new_row_count")),
                formatCount(reuse.getLong("agree_set_count")));
    return reuse.hasValue("deleted_row_count") && reuse.getLong("deleted_row_count") > 0
        ? "%s; %s deleted rows, %s lost agree sets"
            .formatted(
                text,
                formatCount(reuse.getLong("deleted_row_count")),
                formatCount(reuse.getLong("lost_agree_set_count")))
        : text;
  }

  private static String formatStep(JsonObject step) {
    return "%s (%s): %s"
        .formatted(
            step.getString("description"),
            step.getBoolean("finished") ? "finished" : "running",
            step.getString("reason"));
  }

  private static String formatSeconds(double seconds) {
    long wholeSeconds = Math.round(seconds);
    if (seconds < 60) {
      return (seconds == wholeSeconds ? "" + wholeSeconds : "" + Math.round(seconds * 100) / 100.0)
          + " s";
    }
    return wholeSeconds / 60 + " min " + wholeSeconds % 60 + " s";
  }
}
