package dev.keymine.raft.disk;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.raft.model.ClusterIdentity;
import dev.keymine.raft.model.DirectoryIdentity;
import dev.keymine.raft.model.DiskState;
import dev.keymine.raft.model.LogPosition;
import dev.keymine.raft.model.StoreConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** The layout of a member's directory, and the directory syncs that Ratis omits. */
public final class StateDirectory implements AutoCloseable {
  /** The directory of a group in which Ratis stores the log, the term and the vote. */
  private static final String LOG_DIRECTORY_NAME = "current";

  /** The directory of a group in which Ratis stores the state snapshots. */
  private static final String SNAPSHOT_DIRECTORY_NAME = "sm";

  private static final String OWNER_LINK_PREFIX = "raft-owner-";

  private final Path root;
  private final Path ownerLink;
  private final UUID groupId;
  private final List<MemberFile> memberFiles;
  private final CommitFile commitFile;
  private volatile @Nullable DirectoryLock lock;
  private volatile DirectoryIdentity identity;
  private volatile DiskState diskState;
  private volatile @Nullable LogDirectoryState syncedState;

  private record LogDirectoryState(long term, Set<String> fileNames) {}

  /** Refuses a directory that belongs to another member or format. Changes no file. */
  public StateDirectory(StoreConfig config) throws IOException {
    root = config.directory();
    ownerLink = root.resolve(OWNER_LINK_PREFIX + UUID.randomUUID());
    String memberIds = String.join(",", config.memberIds());
    // Members that disagree on the member list are in different groups, and refuse each other.
    groupId = UUID.nameUUIDFromBytes(memberIds.getBytes(StandardCharsets.UTF_8));
    // No peer can tell which cluster a log belongs to, so each copy repairs the other.
    memberFiles =
        List.of(
            new MemberFile(getRaftRoot().resolve("member"), config),
            new MemberFile(root.resolve("member"), config));
    identity = readIdentity();
    requireNoOtherGroup();
    commitFile = new CommitFile(root.resolve("commit"));
    if (Files.exists(getQuarantineDirectory())) {
      diskState = DiskState.DAMAGED;
    } else {
      diskState = Files.exists(getJoinedMarker()) ? DiskState.INTACT : DiskState.EMPTY;
    }
  }

  private DirectoryIdentity readIdentity() throws IOException {
    DirectoryIdentity stored = null;
    for (MemberFile file : memberFiles) {
      DirectoryIdentity copy = file.readIdentity();
      stored = stored == null ? copy : stored;
    }
    return stored != null ? stored : new DirectoryIdentity(UUID.randomUUID().toString(), null);
  }

  private void requireNoOtherGroup() throws IOException {
    if (Files.exists(getRaftRoot())) {
      for (String name : DurableFiles.listNames(getRaftRoot())) {
        if (!name.equals(groupId.toString())
            && Files.exists(getRaftRoot().resolve(name).resolve(LOG_DIRECTORY_NAME))) {
          throw memberFiles.getFirst().createConflict("other members, in Raft group " + name);
        }
      }
    }
  }

  /** Excludes other coordinators until {@link #close}. Precedes every change of a file. */
  public void acquireLock() throws IOException {
    DurableFiles.createDirectories(root);
    Path lockFile = root.resolve("lock");
    lock = DirectoryLock.tryAcquire(lockFile);
    if (lock == null) {
      throw new IOException("Another coordinator holds " + lockFile);
    }
    for (String name : DurableFiles.listNames(root)) {
      if (name.startsWith(OWNER_LINK_PREFIX)) {
        // A copy of the state directory may have a directory in place of the link.
        PathUtils.delete(root.resolve(name));
      }
    }
  }

  /**
   * Returns a path of the Raft root that resolves only until another process acquires the lock,
   * empties the directory or replaces it. Ratis renames and deletes files by path, and a pause can
   * outlast any check of the ownership.
   */
  public Path createOwnerLink() throws IOException {
    checkOwnership();
    return Files.createSymbolicLink(ownerLink, root.relativize(getRaftRoot()));
  }

  /**
   * Throws {@code STATE_LOST} if the lock file is gone, so that the files under the directory's
   * path may be those of another coordinator.
   */
  public void checkOwnership() throws IOException {
    if (Objects.requireNonNull(lock).readStatus() != DirectoryLock.Status.HELD) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "The state directory " + root + " was emptied, or was deleted or replaced");
    }
  }

  @Override
  public void close() throws IOException {
    DirectoryLock acquired = lock;
    if (acquired != null) {
      // The next owner removes a link that cannot be deleted now.
      var _ = ownerLink.toFile().delete();
      acquired.close();
    }
  }

  /** Writes the files that are missing, damaged or of an earlier format. */
  public void repairMetadata() throws IOException {
    storeIdentity(identity);
    commitFile.createIfUnreadable();
  }

  public DirectoryIdentity getIdentity() {
    return identity;
  }

  public void joinCluster(ClusterIdentity cluster) throws IOException {
    storeIdentity(new DirectoryIdentity(identity.directoryId(), cluster));
  }

  private void storeIdentity(DirectoryIdentity next) throws IOException {
    checkOwnership();
    for (MemberFile file : memberFiles) {
      file.writeIdentity(next);
    }
    identity = next;
  }

  /** Returns whether the commit position is stored, which format version 1 did not do. */
  public boolean hasCommitPosition() {
    return commitFile.findPosition() != null;
  }

  /** Returns the latest position that this directory has ever recorded as committed. */
  public LogPosition getCommitPosition() {
    return Objects.requireNonNullElse(commitFile.findPosition(), LogPosition.EMPTY);
  }

  /** Records durably that the local log is committed up to {@code position}. */
  public void recordCommit(LogPosition position) throws IOException {
    if (getCommitPosition().isBehind(position)) {
      checkOwnership();
      // A position without the name of its segment would count as damage.
      syncLogDirectoryIfChanged(position.term());
      commitFile.writePosition(position);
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

  /**
   * Returns the directory of the markers of {@link LocalFiles}, which a new log does not inherit.
   */
  public Path prepareOwnedFilesRoot() throws IOException {
    Path ownedFilesRoot = root.resolve("owned-files");
    if (diskState == DiskState.EMPTY) {
      FileUtils.deleteDirectory(ownedFilesRoot.toFile());
    }
    return ownedFilesRoot;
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
      checkOwnership();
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
