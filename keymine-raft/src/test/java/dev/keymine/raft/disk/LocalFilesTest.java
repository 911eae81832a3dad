package dev.keymine.raft.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.raft.model.ContentWriter;
import dev.keymine.raft.model.FileReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalFilesTest {
  @TempDir Path directory;
  @TempDir Path ownedDirectory;

  @Test
  void reportsAFileAsUnsyncedAfterAFailedDirectorySyncUntilItIsWrittenAgain() throws IOException {
    AtomicBoolean isSyncFailing = new AtomicBoolean(true);
    LocalFiles files =
        new LocalFiles(
            directory,
            ownedDirectory,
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

  @Test
  @Timeout(60)
  void writesTheNextIntervalDuringASync() throws IOException {
    CompletableFuture<Boolean> nextChunkWritten = new CompletableFuture<>();
    AtomicInteger syncCount = new AtomicInteger();
    LocalFiles files =
        new LocalFiles(
            directory,
            ownedDirectory,
            0,
            path -> {
              if (path.toString().endsWith(".tmp")) {
                Futures.await(nextChunkWritten);
                syncCount.incrementAndGet();
              }
            });

    FileReference file =
        files.write(
            UUID.randomUUID().toString(),
            output -> {
              output.write(new byte[LocalFiles.SYNC_INTERVAL_BYTES]);
              output.write(new byte[LocalFiles.CHUNK_BYTES]);
              nextChunkWritten.complete(true);
            },
            _ -> assertThat(syncCount).hasValue(1));

    assertThat(files.isIntact(file)).isTrue();
    assertThat(syncCount).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void discardsAFileIfOnlyTheSyncOfOneIntervalFails(int failingSyncNumber) throws IOException {
    AtomicInteger syncCount = new AtomicInteger();
    LocalFiles files =
        new LocalFiles(
            directory,
            ownedDirectory,
            0,
            _ -> {
              if (syncCount.incrementAndGet() == failingSyncNumber) {
                throw new IOException("No space left on device");
              }
            });
    ContentWriter writer =
        output -> {
          for (int i = 0; i < 3; i++) {
            output.write(new byte[LocalFiles.SYNC_INTERVAL_BYTES]);
          }
        };

    assertThatThrownBy(() -> files.write(UUID.randomUUID().toString(), writer, _ -> {}))
        .hasFieldOrPropertyWithValue("code", ErrorCode.DISK_FULL);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void discardsAFileThatTheDiskHasDamaged() throws IOException {
    LocalFiles files =
        new LocalFiles(
            directory,
            ownedDirectory,
            0,
            path -> {
              if (Files.isRegularFile(path)) {
                Files.write(path, new byte[] {3});
              }
            });

    assertThatThrownBy(
            () -> files.write(UUID.randomUUID().toString(), output -> output.write(1), _ -> {}))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
        .hasMessageContaining("differs from what was written");
    assertThat(directory).isEmptyDirectory();
  }

  /** The sync at the start proves nothing: on Linux it can succeed after the pages were dropped. */
  @Test
  void countsNoFileAsDurableAfterAFailedDirectorySyncAndARestart() throws IOException {
    LocalFiles files =
        new LocalFiles(
            directory,
            ownedDirectory,
            0,
            path -> {
              if (path.equals(directory)) {
                throw new IOException("Input/output error");
              }
            });
    FileReference file = new FileReference(UUID.randomUUID().toString(), 0, 0);
    assertThatThrownBy(() -> files.write(file.id(), _ -> {}, _ -> {}))
        .hasMessageContaining("Input/output");

    LocalFiles reopenedFiles = new LocalFiles(directory, ownedDirectory, 0);
    assertThat(reopenedFiles.contains(file) && reopenedFiles.isSynced(file))
        .as("the file counts as durable")
        .isFalse();
  }
}
