package dev.keymine.raft.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/**
 * An empty file that exists from before a rename until that rename is synced. It keeps a failed
 * sync known after a restart, when another sync would prove nothing: on Linux, that can succeed
 * although the pages were dropped.
 */
public record RenameMarker(Path path) {
  public static final String SUFFIX = ".unsynced";

  /** Returns whether a power loss could undo the rename. */
  public boolean exists() {
    return Files.exists(path);
  }

  /** Atomically and durably replaces {@code target}, a sibling of this marker. */
  public void renameFile(Path source, Path target, PathSyncer syncer) throws IOException {
    boolean wasSynced = !exists();
    Files.write(path, new byte[0]);
    try {
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      if (wasSynced) {
        Files.delete(path);
      }
      throw e;
    }
    Path directory = Objects.requireNonNull(path.getParent());
    syncer.syncPath(directory);
    Files.deleteIfExists(path);
    // Otherwise a power loss could bring back the marker of an acknowledged file.
    syncer.syncPath(directory);
  }
}
