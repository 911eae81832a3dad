package dev.keymine.raft.ratis;

import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.raft.model.LogPosition;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;

/** A state snapshot file and the checksum file beside it. */
public record StoredSnapshot(Path path, LogPosition position) {
  /** Returns the snapshots in {@code directory}, the latest first. */
  public static List<StoredSnapshot> listAll(Path directory) throws IOException {
    List<StoredSnapshot> snapshots = new ArrayList<>();
    for (String name : DurableFiles.listNames(directory)) {
      if (SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(name).matches()) {
        Path path = directory.resolve(name);
        DurableFiles.requireReadable(path);
        snapshots.add(
            new StoredSnapshot(
                path,
                RaftReplies.toLogPosition(
                    SimpleStateMachineStorage.getTermIndexFromSnapshotFile(path.toFile()))));
      }
    }
    snapshots.sort(Comparator.comparing(StoredSnapshot::position).reversed());
    return snapshots;
  }

  /** Returns false if either file is missing or malformed, or if they do not match. */
  static boolean matchesChecksum(Path path) {
    File file = path.toFile();
    try {
      return MD5FileUtil.computeMd5ForFile(file).equals(MD5FileUtil.readStoredMd5ForFile(file));
    } catch (IOException | IllegalArgumentException _) {
      return false;
    }
  }

  List<Path> getFiles() {
    return List.of(path, MD5FileUtil.getDigestFileForFile(path.toFile()).toPath());
  }
}
