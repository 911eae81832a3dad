package dev.keymine.server.state;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.keymine.api.ErrorLimit;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.server.auth.SnapshotAccess;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What release 0.4.0 stored for {@code row_count_change}, as far as the migration reads it.
 *
 * @param deletedSnapshots in the order of their deletion
 */
@JsonIgnoreProperties({"rejections", "outcomes"})
public record LegacySeriesHistory(
    List<DeletedSnapshot> deletedSnapshots,
    List<Approval> approvals,
    List<DeletedFailure> olderFailures) {
  static final LegacySeriesHistory EMPTY = new LegacySeriesHistory(List.of(), List.of(), List.of());

  @JsonIgnoreProperties("mayPrecedeUpgrade")
  public record DeletedSnapshot(
      String id, String name, long rowCount, long createTimeMillis, SnapshotAccess access) {
    public static DeletedSnapshot of(SnapshotView view) {
      return new DeletedSnapshot(
          view.snapshot().id(),
          view.snapshot().name(),
          view.snapshot().countRows(),
          view.createTimeMillis(),
          SnapshotAccess.of(view));
    }
  }

  /** A snapshot that passed these limits, or was their baseline. An acceptance has no limits. */
  public record Approval(
      String snapshotId,
      String userName,
      @Nullable ErrorLimit maxDecrease,
      @Nullable ErrorLimit maxIncrease) {}

  /** A deleted check of release 0.3.0 that broke these limits. */
  @JsonIgnoreProperties({"jobId", "snapshotOwner", "finishTimeMillis", "baseline"})
  public record DeletedFailure(
      String userName,
      @Nullable ErrorLimit maxDecrease,
      @Nullable ErrorLimit maxIncrease,
      String snapshotName) {}

  @Nullable SnapshotAccess findAccess(String snapshotId) {
    return deletedSnapshots.reversed().stream()
        .filter(snapshot -> snapshot.id.equals(snapshotId))
        .map(DeletedSnapshot::access)
        .findFirst()
        .orElse(null);
  }

  LegacySeriesHistory addDeletedSnapshot(SnapshotView view) {
    return new LegacySeriesHistory(
        concatLists(deletedSnapshots, List.of(DeletedSnapshot.of(view))), approvals, olderFailures);
  }

  LegacySeriesHistory addApprovals(List<Approval> added) {
    return new LegacySeriesHistory(deletedSnapshots, concatLists(approvals, added), olderFailures);
  }

  LegacySeriesHistory addFailure(DeletedFailure failure) {
    return new LegacySeriesHistory(
        deletedSnapshots, approvals, concatLists(olderFailures, List.of(failure)));
  }

  private static <T> List<T> concatLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
