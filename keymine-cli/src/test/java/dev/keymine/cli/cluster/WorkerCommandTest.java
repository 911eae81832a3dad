package dev.keymine.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerCommandTest {
  @Test
  void countsACacheFileOnceWhateverItsNumberOfLinks(@TempDir Path cache) throws IOException {
    Path directory = Files.createDirectory(cache.resolve("encoding"));
    Path shared = Files.write(directory.resolve("shared"), new byte[100_000]);
    for (int i = 0; i < 8; i++) {
      Files.createLink(directory.resolve("link-" + i), shared);
    }
    Files.write(directory.resolve("single"), new byte[100_000]);

    assertThat(WorkerCommand.measureCachedBytes(cache)).isEqualTo(200_000);
  }
}
