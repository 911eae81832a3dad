package dev.keymine.raft.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.raft.model.FileReference;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalFilesTest {
  @TempDir Path directory;

  @Test
  void reportsAFileAsUnsyncedAfterAFailedDirectorySyncUntilItIsWrittenAgain() throws IOException {
    AtomicBoolean isSyncFailing = new AtomicBoolean(true);
    LocalFiles files =
        new LocalFiles(
            directory,
            0,
            path -> {
              if (path.equals(directory) && isSyncFailing.get()) {
                throw new IOException("Input/output error");
              }
            });
    FileReference file = new FileReference(UUID.randomUUID().toString(), 0, 0);

    assertThatThrownBy(() -> files.write(file.id(), _ -> {}, _ -> {}))
        .hasMessageContaining("Input/output");
    assertThat(files.isSynced(file)).isFalse();

    isSyncFailing.set(false);
    assertThat(files.write(file.id(), _ -> {}, _ -> {})).isEqualTo(file);
    assertThat(files.isSynced(file)).isTrue();
  }

  /** The sync at the start proves nothing: on Linux it can succeed after the pages were dropped. */
  @Test
  void countsNoFileAsDurableAfterAFailedDirectorySyncAndARestart() throws IOException {
    LocalFiles files =
        new LocalFiles(
            directory,
            0,
            path -> {
              if (path.equals(directory)) {
                throw new IOException("Input/output error");
              }
            });
    FileReference file = new FileReference(UUID.randomUUID().toString(), 0, 0);
    assertThatThrownBy(() -> files.write(file.id(), _ -> {}, _ -> {}))
        .hasMessageContaining("Input/output");

    LocalFiles reopenedFiles = new LocalFiles(directory, 0);
    assertThat(reopenedFiles.contains(file) && reopenedFiles.isSynced(file))
        .as("the file counts as durable")
        .isFalse();
  }
}
