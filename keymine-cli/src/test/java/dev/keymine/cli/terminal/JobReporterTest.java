package dev.keymine.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.client.json.JsonObject;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobReporterTest {
  @Test
  void printsHintOnceAfterItsDelayDuringTheSearch() {
    StringWriter messages = new StringWriter();
    ProcessEnvironment environment =
        new ProcessEnvironment(
            OutputStream.nullOutputStream(), new PrintWriter(messages), Map.of());
    try (JobReporter reporter = new JobReporter(environment)) {
      reporter.scheduleHint("not due", Duration.ofDays(1));
      reporter.showStatus(createStatus("search", 5));
      reporter.scheduleHint("due", Duration.ZERO);
      reporter.showStatus(createStatus("encode", 0));
      assertThat(messages.toString()).isEmpty();
      reporter.showStatus(createStatus("search", 5));
      reporter.showStatus(createStatus("search", 5));
    }
    assertThat(messages.toString()).isEqualTo("keymine: due\n");
  }

  private static JsonObject createStatus(String phase, int pivotCount) {
    return new JsonObject()
        .set(
            "progress",
            new JsonObject()
                .set("phase", phase)
                .set("finished_pivot_count", 0)
                .set("pivot_count", pivotCount));
  }
}
