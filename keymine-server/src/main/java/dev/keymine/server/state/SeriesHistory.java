package dev.keymine.server.state;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.RowCountChange;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.server.auth.SnapshotAccess;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What {@code row_count_change} needs of checks and snapshots, which outlives their deletion.
 * {@link ClusterState} guards it.
 */
public final class SeriesHistory {
  private static final int MAX_APPROVAL_COUNT = 20_000;

  /** Above {@link #MAX_APPROVAL_COUNT}, so that no approved snapshot is evicted. */
  private static final int MAX_DELETED_SNAPSHOT_COUNT = 30_000;

  /** Of all deleted snapshots together. No user can delete these, so no quota can limit them. */
  private static final int MAX_READER_COUNT = 100_000;

  /** A snapshot, which may have been deleted. */
  public record Member(
      String id, String name, long rowCount, long createTimeMillis, SnapshotAccess access) {
    static Member of(SnapshotView view) {
      return new Member(
          view.snapshot().id(),
          view.snapshot().name(),
          view.snapshot().countRows(),
          view.createTimeMillis(),
          SnapshotAccess.of(view));
    }
  }

  /**
   * A snapshot's row count has passed these limits in a check of {@code userName}. Without limits,
   * that user has accepted it, for every contract.
   */
  public record Approval(
      String snapshotId,
      String userName,
      @Nullable ErrorLimit maxDecrease,
      @Nullable ErrorLimit maxIncrease) {
    static Approval ofPass(String snapshotId, String userName, RowCountChange rule) {
      return new Approval(snapshotId, userName, rule.maxDecrease(), rule.maxIncrease());
    }

    static Approval ofAcceptance(String snapshotId, String userName) {
      return new Approval(snapshotId, userName, null, null);
    }
  }

  /** The stored form. Both lists start with what is evicted first. */
  public record Image(List<Member> deletedSnapshots, List<Approval> approvals) {}

  private final Map<String, Member> deletedSnapshotsById = new LinkedHashMap<>();
  private final SequencedSet<Approval> approvals = new LinkedHashSet<>();

  private long readerCount;

  Image createImage() {
    return new Image(List.copyOf(deletedSnapshotsById.values()), List.copyOf(approvals));
  }

  /** {@code image} is null in what releases before 0.4.0 stored. */
  void addImage(@Nullable Image image) {
    if (image != null) {
      image.approvals.forEach(this::addApproval);
      image.deletedSnapshots.forEach(this::addDeletedSnapshot);
    }
  }

  /** A repeated approval becomes the newest, so that a baseline in use is never evicted. */
  void addApproval(Approval approval) {
    approvals.addLast(approval);
    if (approvals.size() > MAX_APPROVAL_COUNT) {
      approvals.removeFirst();
    }
  }

  void addDeletedSnapshot(Member snapshot) {
    Member replaced = deletedSnapshotsById.put(snapshot.id, snapshot);
    readerCount += countReaders(snapshot) - countReaders(replaced);
    if (readerCount > MAX_READER_COUNT) {
      dropOldestReaders();
    }
    if (deletedSnapshotsById.size() > MAX_DELETED_SNAPSHOT_COUNT) {
      Set<String> approvedIds =
          approvals.stream().map(Approval::snapshotId).collect(Collectors.toSet());
      deletedSnapshotsById.keySet().stream()
          .filter(id -> !approvedIds.contains(id))
          .findFirst()
          .ifPresent(id -> readerCount -= countReaders(deletedSnapshotsById.remove(id)));
    }
  }

  @Nullable Member findDeletedSnapshot(String snapshotId) {
    return deletedSnapshotsById.get(snapshotId);
  }

  /** Those snapshots remain as baselines, but only for their owners and for admins. */
  private void dropOldestReaders() {
    for (Map.Entry<String, Member> entry : deletedSnapshotsById.entrySet()) {
      Member member = entry.getValue();
      if (readerCount <= MAX_READER_COUNT) {
        return;
      }
      if (countReaders(member) > 0) {
        readerCount -= countReaders(member);
        entry.setValue(
            new Member(
                member.id,
                member.name,
                member.rowCount,
                member.createTimeMillis,
                new SnapshotAccess(member.access.owner(), List.of())));
      }
    }
  }

  private static int countReaders(@Nullable Member snapshot) {
    return snapshot == null ? 0 : snapshot.access.readers().size();
  }
}
