package dev.keymine.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobProgress;
import dev.keymine.api.JobStatistics;
import dev.keymine.client.json.JobJson;
import dev.keymine.client.json.JsonObject;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobTextTest {
  @Test
  void listsStepsWithReasons() {
    List<JobProgress.Step> steps =
        List.of(
            new JobProgress.Step("Levels 2 to 4", "the table is large", true),
            new JobProgress.Step("All levels", "the low levels are finished", false));
    JobStatistics statistics =
        new JobStatistics(9, 0, 0, 0, Map.of(), List.of(), Map.of(), null, null);
    JobProgress progress =
        new JobProgress(
            "search", List.of(), false, List.of(), 1, 2, 4, 0, 0, -1, 0, steps, statistics);
    String status =
        new JsonObject()
            .set("progress", JobJson.encodeProgress(progress))
            .set("stats", new JsonObject().set("row_count", 9).set("elapsed_seconds", 1.5))
            .format();
    assertThat(JobText.formatStatus(JsonObject.parse(status.getBytes(StandardCharsets.UTF_8))))
        .containsIgnoringWhitespaces(
            """
            step 1  Levels 2 to 4 (finished): the table is large
            step 2  All levels (running): the low levels are finished
            """);
  }
}
