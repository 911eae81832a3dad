package dev.keymine.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineWarmUpTest {
  @Test
  void completesEveryJobOverTlsAndLeavesNoFiles(@TempDir Path directory) throws IOException {
    EngineWarmUp warmUp =
        new EngineWarmUp(
            directory.resolve("warm-up"), /* usesTls= */ true, () -> Duration.ofMinutes(1));
    assertThat(warmUp.runJobs()).isEqualTo(EngineWarmUp.JOB_COUNT);
    assertThat(directory.resolve("warm-up")).doesNotExist();
  }
}
