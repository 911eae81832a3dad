package dev.keymine.engine.join.worker;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.storage.file.SharedDisk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The attempts of a scan leave only the files that have a verified shard. */
class ScanStoreTest {
  private static final int RUN_BYTES = 100_000;

  @TempDir Path directory;

  @Test
  void deletesTheFilesOfAFailedReadAndOfAFailedAttempt() throws IOException {
    ScanStore store = new ScanStore(new SharedDisk(directory));
    ScanStore.Run damagedRun = runAttempt(store, 0, /* isVerified= */ true);
    Files.write(listOpenFiles().getFirst(), new byte[0]);
    ScanStore.Run intactRun = runAttempt(store, 1, /* isVerified= */ true);
    var _ = runAttempt(store, 2, /* isVerified= */ false);

    assertThatThrownBy(damagedRun::readRecords)
        .hasFieldOrPropertyWithValue("code", ErrorCode.STATE_LOST);

    waitUntil("one file is left", () -> listOpenFiles().size() == 1);
    assertThat(store.shards).containsOnlyKeys(1);
    assertThat(intactRun.readRecords().length()).isEqualTo(RUN_BYTES);
    store.release();
    waitUntil("no file is left", () -> listOpenFiles().isEmpty());
  }

  private static ScanStore.Run runAttempt(ScanStore store, int shardIndex, boolean isVerified) {
    ScanStore.ShardRuns shard = new ScanStore.ShardRuns(store.startAttempt());
    var _ = shard.addRun(0, 1, 0, new byte[RUN_BYTES]);
    if (isVerified) {
      store.shards.put(shardIndex, shard);
    }
    shard.file.finishAttempt();
    return shard.runs.element();
  }

  /** Returns the descriptors of the unlinked files in {@link #directory}. */
  private List<Path> listOpenFiles() {
    return Arrays.stream(Objects.requireNonNull(new File("/proc/self/fd").listFiles()))
        .map(File::toPath)
        .filter(this::isInDirectory)
        .toList();
  }

  private boolean isInDirectory(Path descriptor) {
    try {
      return directory.toRealPath().equals(Files.readSymbolicLink(descriptor).getParent());
    } catch (IOException _) {
      // Another thread has closed the descriptor.
      return false;
    }
  }
}
