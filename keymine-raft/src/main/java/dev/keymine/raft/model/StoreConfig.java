package dev.keymine.raft.model;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Version;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * The configuration of one member of a {@code ReplicatedStore}.
 *
 * @param memberIds the transport node ids of all members, including {@code memberId}
 * @param snapshotEntryCount the number of log entries between two state snapshots
 * @param reservedDiskBytes free space that files may not use, so that the log can still be written
 * @param version the {@link Version} of this member, which every other one must have too
 */
public record StoreConfig(
    String memberId,
    List<String> memberIds,
    Path directory,
    int snapshotEntryCount,
    long reservedDiskBytes,
    String version) {
  public static final int MAX_COMMAND_BYTES = 16 << 20;

  private static final int DEFAULT_SNAPSHOT_ENTRY_COUNT = 2048;
  private static final long DEFAULT_RESERVED_DISK_BYTES = 128L << 20;

  public StoreConfig {
    memberIds = memberIds.stream().sorted().toList();
    if (!Set.of(1, 3, 5).contains(memberIds.size())
        || Set.copyOf(memberIds).size() != memberIds.size()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "A cluster needs 1, 3 or 5 distinct coordinators, got " + memberIds);
    }
    if (!memberIds.contains(memberId)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT, "Coordinator id " + memberId + " is not one of " + memberIds);
    }
    if (snapshotEntryCount < 1 || reservedDiskBytes < 0) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected snapshotEntryCount > 0 and reservedDiskBytes >= 0, got %d and %d"
              .formatted(snapshotEntryCount, reservedDiskBytes));
    }
  }

  public StoreConfig(
      String memberId,
      List<String> memberIds,
      Path directory,
      int snapshotEntryCount,
      long reservedDiskBytes) {
    this(memberId, memberIds, directory, snapshotEntryCount, reservedDiskBytes, Version.CURRENT);
  }

  public StoreConfig(String memberId, List<String> memberIds, Path directory) {
    this(memberId, memberIds, directory, DEFAULT_SNAPSHOT_ENTRY_COUNT, DEFAULT_RESERVED_DISK_BYTES);
  }

  public int getQuorumSize() {
    return memberIds.size() / 2 + 1;
  }

  /** Returns the ids of the other members. */
  public List<String> getPeerIds() {
    return memberIds.stream().filter(id -> !id.equals(memberId)).toList();
  }
}
