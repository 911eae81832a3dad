package dev.keymine.server.raft;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.raft.MemberMessages.DiskState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** The layout of a member's directory, and the directory syncs that Ratis omits. */
final class StateDirectory {
  private static final int FORMAT_VERSION = 1;

  private final Path root;
  private final RaftGroupId groupId;
  private volatile DiskState diskState;
  private volatile @Nullable LogDirectoryState syncedState;

  private record LogDirectoryState(long term, Set<String> fileNames) {}

  /** Initializes an empty directory, and refuses one that belongs to another member or format. */
  StateDirectory(StoreConfig config) throws IOException {
    root = config.directory();
    String memberIds = String.join(",", config.memberIds());
    // Members that disagree on the member list are in different groups, and refuse each other.
    groupId =
        RaftGroupId.valueOf(UUID.nameUUIDFromBytes(memberIds.getBytes(StandardCharsets.UTF_8)));
    DurableFiles.createDirectories(root);
    Path identityFile = root.resolve("member");
    String expectedIdentity =
        "version=" + FORMAT_VERSION + " id=" + config.memberId() + " members=" + memberIds;
    if (!Files.exists(identityFile)) {
      DurableFiles.writeString(identityFile, expectedIdentity + "\n");
    }
    String actualIdentity = Files.readString(identityFile).strip();
    if (!actualIdentity.equals(expectedIdentity)) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          "Directory %s holds the state of [%s], but this coordinator is [%s]"
              .formatted(root, actualIdentity, expectedIdentity));
    }
    if (Files.exists(getQuarantineDirectory())) {
      diskState = DiskState.DAMAGED;
    } else {
      diskState = Files.exists(getJoinedMarker()) ? DiskState.INTACT : DiskState.EMPTY;
    }
  }

  RaftGroupId getGroupId() {
    return groupId;
  }

  Path getRaftRoot() {
    return root.resolve("raft");
  }

  Path getFilesRoot() {
    return root.resolve("files");
  }

  DiskState getDiskState() {
    return diskState;
  }

  /**
   * Records that entries are lost, and moves those of {@code files} that exist out of Ratis's
   * directories.
   */
  void quarantineFiles(List<Path> files) throws IOException {
    Path quarantine = getQuarantineDirectory();
    DurableFiles.createDirectories(quarantine);
    diskState = DiskState.DAMAGED;
    for (Path file : files) {
      if (Files.exists(file)) {
        Files.move(file, quarantine.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      }
    }
    DurableFiles.sync(quarantine);
  }

  void markJoined() throws IOException {
    if (diskState != DiskState.INTACT) {
      // A marker without a log would count as damage.
      syncLogDirectory();
      DurableFiles.writeString(getJoinedMarker(), "");
      FileUtils.deleteFully(getQuarantineDirectory());
      DurableFiles.sync(root);
      diskState = DiskState.INTACT;
    }
  }

  /** Makes the rename durable with which Ratis stores its term and vote. */
  void syncLogDirectory() throws IOException {
    DurableFiles.sync(getLogDirectory());
  }

  /** Makes a new term or a new log segment durable, and costs no disk write otherwise. */
  void syncLogDirectoryIfChanged(long term) throws IOException {
    LogDirectoryState state =
        new LogDirectoryState(term, DurableFiles.listNames(getLogDirectory()));
    if (!state.equals(syncedState)) {
      syncLogDirectory();
      syncedState = state;
    }
  }

  Path getSnapshotDirectory() {
    return getLogDirectory().resolveSibling(RaftStorageDirectory.STATE_MACHINE_DIR_NAME);
  }

  Path getLogDirectory() {
    return getRaftRoot()
        .resolve(groupId.getUuid().toString())
        .resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
  }

  /** Exists from before the first damaged file is moved until the member has caught up. */
  private Path getQuarantineDirectory() {
    return root.resolve("damaged");
  }

  /** The marker is deleted together with the log, whichever directory an operator removes. */
  private Path getJoinedMarker() {
    return getRaftRoot().resolve("joined");
  }
}
