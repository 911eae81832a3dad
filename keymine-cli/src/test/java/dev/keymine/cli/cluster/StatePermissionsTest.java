package dev.keymine.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatePermissionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"cache-uploads", "damaged", "cache.probe", "disk.probe"})
  void restrictsFilesThatWereCopiedWithoutTheirModes(String name, @TempDir Path directory)
      throws IOException {
    Path entry = Files.createDirectory(directory.resolve(name));
    List<Path> paths = List.of(entry, Files.createFile(entry.resolve("salaries.csv")));
    for (Path path : paths) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
    }

    StatePermissions.restrictExistingFiles(directory);

    for (Path path : paths.reversed()) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .as("%s", path)
          .isEqualTo("rwx------");
    }
  }
}
