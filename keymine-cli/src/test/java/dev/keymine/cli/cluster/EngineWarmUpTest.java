package dev.keymine.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.rpc.security.CredentialsGenerator;
import dev.keymine.rpc.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineWarmUpTest {
  @Test
  void completesEveryJobOverTlsAndLeavesNoFiles(@TempDir Path directory) throws IOException {
    CredentialsGenerator.createCredentials(directory.resolve("credentials"), List.of());
    EngineWarmUp warmUp =
        new EngineWarmUp(
            directory.resolve("warm-up"),
            NodeCredentials.load(directory.resolve("credentials")),
            /* usesTls= */ true,
            () -> Duration.ofMinutes(1));
    assertThat(warmUp.runJobs()).isEqualTo(EngineWarmUp.JOB_COUNT);
    assertThat(directory.resolve("warm-up")).doesNotExist();
  }
}
