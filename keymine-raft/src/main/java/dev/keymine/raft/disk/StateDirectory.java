package dev.keymine.raft.disk;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.DiskState;
import dev.keymine.raft.model.StoreConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/** The layout of a member's directory, and the directory syncs that Ratis omits. */
public final class StateDirectory {
  private static final int FORMAT_VERSION = 1;

  /** The directory of a group in which Ratis stores the log, the term and the vote. */
  private static final String LOG_DIRECTORY_NAME = "current";

  /** The directory of a group in which Ratis stores the state snapshots. */
  private static final String SNAPSHOT_DIRECTORY_NAME = "sm";

  private final Path root;
  private final UUID groupId;
  private volatile DiskState diskState;
  private volatile @Nullable LogDirectoryState syncedState;

  private record LogDirectoryState(long term, Set<String> fileNames) {}

  /** Initializes an empty directory, and refuses one that belongs to another member or format. */
  public StateDirectory(StoreConfig config) throws IOException {
    root = config.directory();
    String memberIds = String.join(",", config.memberIds());
    // Members that disagree on the member list are in different groups, and refuse each other.
    groupId = UUID.nameUUIDFromBytes(memberIds.getBytes(StandardCharsets.UTF_8));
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

  public UUID getGroupId() {
    return groupId;
  }

  public Path getRaftRoot() {
    return root.resolve("raft");
  }

  public Path getFilesRoot() {
    return root.resolve("files");
  }

  public DiskState getDiskState() {
    return diskState;
  }

  /**
   * Records that entries are lost, and moves those of {@code files} that exist out of Ratis's
   * directories.
   */
  public void quarantineFiles(List<Path> files) throws IOException {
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

  public void markJoined() throws IOException {
    if (diskState != DiskState.INTACT) {
      // A marker without a log would count as damage.
      syncLogDirectory();
      DurableFiles.writeString(getJoinedMarker(), "");
      FileUtils.deleteDirectory(getQuarantineDirectory().toFile());
      DurableFiles.sync(root);
      diskState = DiskState.INTACT;
    }
  }

  /** Makes the rename durable with which Ratis stores its term and vote. */
  public void syncLogDirectory() throws IOException {
    DurableFiles.sync(getLogDirectory());
  }

  /** Makes a new term or a new log segment durable, and costs no disk write otherwise. */
  public void syncLogDirectoryIfChanged(long term) throws IOException {
    LogDirectoryState state =
        new LogDirectoryState(term, DurableFiles.listNames(getLogDirectory()));
    if (!state.equals(syncedState)) {
      syncLogDirectory();
      syncedState = state;
    }
  }

  public Path getSnapshotDirectory() {
    return getLogDirectory().resolveSibling(SNAPSHOT_DIRECTORY_NAME);
  }

  public Path getLogDirectory() {
    return getRaftRoot().resolve(groupId.toString()).resolve(LOG_DIRECTORY_NAME);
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
