package dev.keymine.server.state;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.RowCountChange;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.server.auth.SnapshotAccess;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code row_count_change} needs of checks and snapshots, which outlives their deletion.
 * {@link ClusterState} guards it.
 */
public final class SeriesHistory {
  private static final int MAX_APPROVAL_COUNT = 20_000;
  private static final int MAX_REJECTION_COUNT = 20_000;
  private static final int MAX_OUTCOME_COUNT = 20_000;
  private static final int MAX_OLDER_FAILURE_COUNT = 20_000;

  /** Above {@link #MAX_APPROVAL_COUNT}, so that no approved snapshot is evicted. */
  private static final int MAX_DELETED_SNAPSHOT_COUNT = 30_000;

  /** Of all deleted snapshots together. No user can delete these, so no quota can limit them. */
  private static final int MAX_READER_COUNT = 100_000;

  /** Starts the id of a snapshot that is known only from a report. */
  private static final String LOST_ID_PREFIX = "previous-";

  /**
   * A snapshot, which may have been deleted.
   *
   * @param mayPrecedeUpgrade whether a release before 0.4.0 may have created it
   */
  public record Member(
      String id,
      String name,
      long rowCount,
      long createTimeMillis,
      SnapshotAccess access,
      boolean mayPrecedeUpgrade) {
    static Member of(SnapshotView view) {
      return new Member(
          view.snapshot().id(),
          view.snapshot().name(),
          view.snapshot().countRows(),
          view.createTimeMillis(),
          SnapshotAccess.of(view),
          view.snapshot().columnShapes().isEmpty());
    }

    /** A snapshot that release 0.3.0 deleted, of which {@code reader} has seen the row count. */
    static Member ofUnrecorded(String name, long rowCount, String owner, String reader) {
      String id = LOST_ID_PREFIX + owner + "/" + name + "/" + rowCount;
      return new Member(id, name, rowCount, 0, new SnapshotAccess(owner, List.of(reader)), true);
    }

    boolean isFromReport() {
      return id.startsWith(LOST_ID_PREFIX);
    }

    Member mergeReaders(Member other) {
      return withReaders(
          Stream.concat(access.readers().stream(), other.access.readers().stream())
              .distinct()
              .toList());
    }

    private Member withReaders(List<String> readers) {
      return new Member(
          id,
          name,
          rowCount,
          createTimeMillis,
          new SnapshotAccess(access.owner(), readers),
          mayPrecedeUpgrade);
    }
  }

  /**
   * A snapshot has passed a check of {@code userName} with these limits, or was the baseline of
   * one. Without limits, that user has accepted it, for every contract.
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

    boolean isAcceptance() {
      return equals(ofAcceptance(snapshotId, userName));
    }

    /** Returns null unless {@code job} is a complete check that approves its snapshot. */
    static @Nullable Approval findApproval(JobRecord job) {
      JobSubmission check = job.submission();
      RowCountChange rule = check.options().findRowCountChange();
      RuleVerdict.Status status = findChangeStatus(job);
      // Release 0.3.0 also skipped the rule after the first snapshot of a series.
      boolean isFirst = status == RuleVerdict.Status.SKIPPED && check.baseline() != null;
      if (rule == null || (status != RuleVerdict.Status.PASSED && !isFirst)) {
        return null;
      }
      if (check.snapshotName().equals(rule.previousSnapshot())) {
        return ofAcceptance(check.snapshotId(), check.owner());
      }
      return job.findVerdict() == RuleVerdict.Status.FAILED
          ? null
          : ofPass(check.snapshotId(), check.owner(), rule);
    }
  }

  /** A snapshot has failed a check of {@code userName}, or broken its {@code row_count_change}. */
  public record Rejection(String snapshotId, String userName) {
    static @Nullable Rejection findRejection(JobRecord job) {
      return job.findVerdict() == RuleVerdict.Status.FAILED
              || findChangeStatus(job) == RuleVerdict.Status.WARNED
          ? new Rejection(job.submission().snapshotId(), job.submission().owner())
          : null;
    }
  }

  /** Whether a complete check of {@code userName} has failed. */
  public record Outcome(String snapshotId, String userName, long finishTimeMillis, boolean failed) {
    static Outcome of(JobRecord job) {
      return new Outcome(
          job.submission().snapshotId(),
          job.submission().owner(),
          job.finishTimeMillis(),
          job.findVerdict() == RuleVerdict.Status.FAILED);
    }

    List<String> createKey() {
      return List.of(snapshotId, userName);
    }

    /** Of equal times, selects a failure, so that the order of the arguments has no effect. */
    Outcome selectLater(Outcome other) {
      if (other.finishTimeMillis == finishTimeMillis) {
        return other.failed ? other : this;
      }
      return other.finishTimeMillis > finishTimeMillis ? other : this;
    }
  }

  /**
   * The stored form. Each list starts with what is evicted first.
   *
   * @param rejections those of deleted checks
   * @param outcomes of each user's latest deleted check of each snapshot
   * @param olderFailures those of deleted checks
   */
  public record Image(
      List<Member> deletedSnapshots,
      List<Approval> approvals,
      List<Rejection> rejections,
      List<Outcome> outcomes,
      List<OlderFailure> olderFailures) {}

  private final SequencedMap<String, Member> deletedSnapshotsById = new LinkedHashMap<>();
  private final SequencedSet<Approval> approvals = new LinkedHashSet<>();
  private final SequencedSet<Rejection> rejections = new LinkedHashSet<>();
  private final SequencedMap<List<String>, Outcome> outcomesByKey = new LinkedHashMap<>();
  private final SequencedSet<OlderFailure> olderFailures = new LinkedHashSet<>();

  private long readerCount;

  Image createImage() {
    return new Image(
        List.copyOf(deletedSnapshotsById.values()),
        List.copyOf(approvals),
        List.copyOf(rejections),
        List.copyOf(outcomesByKey.values()),
        List.copyOf(olderFailures));
  }

  /** {@code image} is null in what releases before 0.4.0 stored. */
  void addImage(@Nullable Image image) {
    if (image != null) {
      image.approvals.forEach(this::addApproval);
      image.rejections.forEach(this::addRejection);
      image.outcomes.forEach(this::addOutcome);
      image.olderFailures.forEach(this::addOlderFailure);
      image.deletedSnapshots.forEach(this::addDeletedSnapshot);
    }
  }

  /** Returns the verdict of {@code row_count_change}, or null if {@code job} has none. */
  static RuleVerdict.@Nullable Status findChangeStatus(JobRecord job) {
    return job.listVerdicts().stream()
        .filter(verdict -> verdict.kind().equals(RuleVerdict.ROW_COUNT_CHANGE_KIND))
        .map(RuleVerdict::status)
        .findFirst()
        .orElse(null);
  }

  /** Records the baseline of a check, also if only a report of release 0.3.0 had its row count. */
  void addSubmittedJob(JobRecord job, ClusterState state) {
    JobSubmission check = job.submission();
    RowCountBaseline baseline = check.baseline();
    if (baseline == null) {
      return;
    }
    baseline.approvals().forEach(this::addApproval);
    SnapshotBinding previous = baseline.snapshot();
    if (previous != null && previous.id().startsWith(LOST_ID_PREFIX)) {
      long rowCount = Objects.requireNonNull(baseline.rowCount());
      Member lost =
          Member.ofUnrecorded(
              previous.name(), rowCount, state.getAccess(check).owner(), check.owner());
      addDeletedSnapshot(deletedSnapshotsById.getOrDefault(lost.id, lost).mergeReaders(lost));
    }
    // A stored result completes the job at once.
    addPass(job);
  }

  /** Jobs of releases before 0.4.0 add nothing, so that their logs replay to the same state. */
  void addPass(JobRecord job) {
    Approval approval = job.submission().baseline() == null ? null : Approval.findApproval(job);
    if (approval != null) {
      addApproval(approval);
    }
  }

  /** A repeated approval becomes the newest, so that a baseline in use is never evicted. */
  void addApproval(Approval approval) {
    approvals.addLast(approval);
    if (approvals.size() > MAX_APPROVAL_COUNT) {
      approvals.removeFirst();
    }
  }

  void addDeletedJob(
      JobRecord job, @Nullable Boolean keepsVerdict, @Nullable OlderFailure olderFailure) {
    if (!Objects.requireNonNullElse(keepsVerdict, false)) {
      return;
    }
    if (olderFailure != null) {
      addOlderFailure(olderFailure);
    }
    Rejection rejection = Rejection.findRejection(job);
    if (rejection != null) {
      addRejection(rejection);
    }
    if (job.findVerdict() != null) {
      addOutcome(Outcome.of(job));
    }
    // addPass omits the jobs of release 0.3.0, and is not called for a queued job that an equal
    // one completes, which is possible only with previous_rows.
    JobSubmission check = job.submission();
    Approval approval = Approval.findApproval(job);
    if (approval != null
        && (check.baseline() == null || check.options().findUnresolvedChange() == null)) {
      addApproval(approval);
    }
  }

  private void addOlderFailure(OlderFailure failure) {
    olderFailures.addLast(failure);
    if (olderFailures.size() > MAX_OLDER_FAILURE_COUNT) {
      olderFailures.removeFirst();
    }
  }

  private void addRejection(Rejection rejection) {
    rejections.addLast(rejection);
    if (rejections.size() > MAX_REJECTION_COUNT) {
      rejections.removeFirst();
    }
  }

  private void addOutcome(Outcome outcome) {
    outcomesByKey.merge(outcome.createKey(), outcome, Outcome::selectLater);
    if (outcomesByKey.size() > MAX_OUTCOME_COUNT) {
      outcomesByKey.pollFirstEntry();
    }
  }

  void addDeletedSnapshot(Member snapshot) {
    Member replaced = deletedSnapshotsById.put(snapshot.id, snapshot);
    if (!snapshot.isFromReport()) {
      // A restored snapshot is deleted again, and so becomes the latest of its name.
      deletedSnapshotsById.putLast(snapshot.id, snapshot);
    }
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
        entry.setValue(member.withReaders(List.of()));
      }
    }
  }

  private static int countReaders(@Nullable Member snapshot) {
    return snapshot == null ? 0 : snapshot.access.readers().size();
  }
}
