package dev.keymine.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator that kept running would delete the results of the next one in its directory. */
@Timeout(30)
class ReplacedDirectoryTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsACoordinatorWhoseStateDirectoryIsGone(boolean isReplaced) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1, 0)) {
      Path stateDirectory = directory.resolve("state/coordinator-0");
      Files.move(stateDirectory, directory.resolve("moved"));
      if (isReplaced) {
        Files.createDirectories(stateDirectory.resolve("files"));
      }

      assertThatThrownBy(cluster.getCoordinator("coordinator-0")::awaitTermination)
          .hasMessageContaining("was deleted or replaced");
    }
  }
}
