package dev.keymine.server.raft;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.jspecify.annotations.Nullable;

/** The layout of a member's directory, and the directory syncs that Ratis omits. */
final class StateDirectory {
  private static final int FORMAT_VERSION = 1;

  private final Path root;
  private final RaftGroupId groupId;
  private volatile boolean joinedBefore;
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
    joinedBefore = Files.exists(getJoinedMarker());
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

  boolean hasJoinedBefore() {
    return joinedBefore;
  }

  void markJoined() throws IOException {
    if (!joinedBefore) {
      DurableFiles.writeString(getJoinedMarker(), "");
      joinedBefore = true;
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

  private Path getLogDirectory() {
    return getRaftRoot()
        .resolve(groupId.getUuid().toString())
        .resolve(RaftStorageDirectory.CURRENT_DIR_NAME);
  }

  /** The marker is deleted together with the log, whichever directory an operator removes. */
  private Path getJoinedMarker() {
    return getRaftRoot().resolve("joined");
  }
}
