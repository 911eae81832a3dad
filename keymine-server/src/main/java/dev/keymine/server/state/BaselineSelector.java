package dev.keymine.server.state;

import dev.keymine.api.RowCountChange;
import dev.keymine.api.cluster.User;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.api.snapshot.SeriesName;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.state.SeriesHistory.Approval;
import dev.keymine.server.state.SeriesHistory.Member;
import dev.keymine.server.state.SeriesHistory.Outcome;
import dev.keymine.server.state.SeriesHistory.Rejection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the snapshot that a check's {@code row_count_change} compares with: the latest earlier
 * one of the series that was accepted, or has passed a whole check and is within the rule's limits.
 * Only the checks of the same user and of the series' creator count.
 */
public final class BaselineSelector {
  /** What the Python client names the snapshot that it creates for a single job. */
  private static final Pattern TEMPORARY_NAME = Pattern.compile("python-[0-9a-f]{12}");

  private final ClusterState state;
  private final Function<JobRecord, JsonObject> readReport;
  private final User user;
  private final RowCountChange rule;
  private final Member current;
  private final SeriesName name;

  private BaselineSelector(
      ClusterState state,
      Function<JobRecord, JsonObject> readReport,
      User user,
      RowCountChange rule,
      Member current) {
    this.state = state;
    this.readReport = readReport;
    this.user = user;
    this.rule = rule;
    this.current = current;
    name = SeriesName.parseName(current.name());
  }

  /**
   * Returns null if {@code job} has no such rule. Throws if its series is ambiguous, or if {@code
   * user} may not read the previous snapshot.
   */
  public static @Nullable RowCountBaseline selectBaseline(
      ClusterState state,
      Function<JobRecord, JsonObject> readReport,
      User user,
      JobSubmission job) {
    RowCountChange rule = job.options().findRowCountChange();
    if (rule == null) {
      return null;
    }
    Member current = Member.of(state.getSnapshot(job.snapshotName(), job.snapshotId()));
    return new BaselineSelector(state, readReport, user, rule, current).createBaseline();
  }

  private RowCountBaseline createBaseline() {
    Member previous = null;
    if (rule.previousRowCount() == null) {
      previous =
          rule.previousSnapshot() == null
              ? findPreviousSnapshot()
              : Member.of(state.getSnapshot(rule.previousSnapshot()));
    }
    if (previous == null) {
      return new RowCountBaseline(null, rule.previousRowCount(), List.of());
    }
    Permissions.checkReader(
        user,
        "the previous snapshot of '%s'; pass --previous-snapshot or --previous-rows"
            .formatted(current.name()),
        previous.access());
    List<Approval> approvals = new ArrayList<>();
    if (rule.previousSnapshot() == null) {
      approvals.add(Approval.ofPass(previous.id(), user.name(), rule));
    }
    if (previous.id().equals(current.id())) {
      approvals.add(Approval.ofAcceptance(current.id(), user.name()));
    }
    return new RowCountBaseline(
        new SnapshotBinding(previous.name(), previous.id()), previous.rowCount(), approvals);
  }

  /** Returns null for the first snapshot of a series, and an accepted snapshot itself. */
  private @Nullable Member findPreviousSnapshot() {
    if (TEMPORARY_NAME.matcher(current.name()).matches()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "row_count_change: a table without a named snapshot has no previous one; set previous_rows or previous_snapshot in the rule");
    }
    Series series = readSeries();
    List<Approval> approvals = new ArrayList<>(series.approvals);
    if (approvals.stream()
        .filter(Approval::isAcceptance)
        .map(Approval::snapshotId)
        .anyMatch(current.id()::equals)) {
      return current;
    }
    List<Member> members = new ArrayList<>(series.members);
    List<SeriesName> reportedNames = new ArrayList<>();
    for (OlderFailure failure : listOlderFailures(series)) {
      Member baseline = readBaseline(failure, series);
      if (baseline != null && isLost(baseline, series)) {
        members.add(baseline);
        approvals.add(failure.createApproval(baseline.id()));
      } else if (baseline != null && hasSameLimits(failure.createApproval(""))) {
        reportedNames.add(SeriesName.parseName(baseline.name()));
      }
    }
    List<Member> earlier = listEarlierSnapshots(members, approvals, series);
    checkUnambiguous(series.members, earlier.isEmpty());
    checkRestored(earlier, approvals, series);
    return earlier.isEmpty()
        ? null
        : selectStrictestSnapshot(earlier, approvals, series, reportedNames);
  }

  /**
   * The snapshots of the series' creator, and the checks that count.
   *
   * @param approvals those that are recorded, and those of {@code checks}
   * @param outcomes of each user's latest check of each snapshot
   * @param olderFailures those of {@code checks}, and those of deleted checks
   */
  private record Series(
      List<Member> members,
      List<JobRecord> checks,
      List<Approval> approvals,
      Set<String> rejectedIds,
      Collection<Outcome> outcomes,
      List<OlderFailure> olderFailures,
      @Nullable String unfinishedRestoreId) {}

  private Series readSeries() {
    // Before the jobs, since the restore may finish concurrently.
    String unfinishedRestoreId = state.findUnfinishedRestoreId();
    // Before the history, so that a concurrent deletion leaves a snapshot or a pass in one of them.
    List<Member> existing = state.listSnapshots().stream().map(Member::of).toList();
    List<JobRecord> checks =
        state.readJobs(JobTable::listJobs).stream()
            .filter(job -> job.findVerdict() != null && isApprover(job.submission().owner()))
            .toList();
    SeriesHistory.Image history = state.getSeriesHistory();
    List<Approval> recorded =
        history.approvals().stream().filter(approval -> isApprover(approval.userName())).toList();
    // Release 0.3.0 recorded no approvals, so the stored checks count too.
    List<Approval> approvals = new ArrayList<>(recorded);
    checks.stream()
        .flatMap(job -> Stream.ofNullable(Approval.findApproval(job)))
        .forEach(approvals::add);
    // A restore can add a deleted snapshot again, whose recorded readers are then outdated.
    Set<String> existingIds = existing.stream().map(Member::id).collect(Collectors.toSet());
    List<Member> members =
        Stream.concat(
                history.deletedSnapshots().stream()
                    .filter(each -> !existingIds.contains(each.id())),
                existing.stream())
            .filter(member -> member.access().owner().equals(current.access().owner()))
            .toList();
    Set<String> rejectedIds =
        Stream.concat(
                checks.stream().flatMap(job -> Stream.ofNullable(Rejection.findRejection(job))),
                history.rejections().stream().filter(each -> isApprover(each.userName())))
            .map(Rejection::snapshotId)
            .collect(Collectors.toSet());
    Collection<Outcome> outcomes =
        Stream.concat(
                history.outcomes().stream().filter(each -> isApprover(each.userName())),
                checks.stream().map(Outcome::of))
            .collect(Collectors.toMap(Outcome::createKey, each -> each, Outcome::selectLater))
            .values();
    // Release 0.3.0 never compared a snapshot with an earlier one of the same name.
    List<OlderFailure> olderFailures =
        name.version().isEmpty()
            ? List.of()
            : Stream.concat(
                    history.olderFailures().stream().filter(each -> isApprover(each.userName())),
                    checks.stream()
                        .flatMap(job -> Stream.ofNullable(OlderFailure.findFailure(state, job))))
                .filter(each -> each.snapshotOwner().equals(current.access().owner()))
                .filter(each -> SeriesName.parseName(each.snapshotName()).hasSameSeries(name))
                .toList();
    return new Series(
        members, checks, approvals, rejectedIds, outcomes, olderFailures, unfinishedRestoreId);
  }

  /** Returns the index of the approved snapshot from which the limits are applied, or -1. */
  private int findStartIndex(List<Member> earlier, List<Approval> approvals, Series series) {
    int start = findLastIndex(earlier, approvals, this::hasSameLimits);
    if (start < 0) {
      // New limits start from the latest pass. Release 0.3.0 did not record that start, so limits
      // that failed under it start before their last failure, at a version that did not fail them.
      Set<String> failedNames = collectFailedNames(series);
      int end =
          failedNames.stream()
              .map(SeriesName::parseName)
              .max(SeriesName::compareVersions)
              .map(failedName -> countEarlierVersions(earlier, failedName))
              .orElse(earlier.size());
      do {
        start = findLastIndex(earlier.subList(0, end), approvals, _ -> true);
        end = start;
      } while (start >= 0 && failedNames.contains(earlier.get(start).name()));
    }
    return Math.max(start, findLastIndex(earlier, approvals, Approval::isAcceptance));
  }

  /** Returns the names of the snapshots that broke this check's limits under release 0.3.0. */
  private Set<String> collectFailedNames(Series series) {
    return series.olderFailures.stream()
        .filter(failure -> hasSameLimits(failure.createApproval("")))
        .map(OlderFailure::snapshotName)
        .collect(Collectors.toSet());
  }

  /**
   * The start of limits that have failed under release 0.3.0 can be ambiguous. Selects a baseline
   * from each possible start, and returns the largest that the current snapshot fails. If it fails
   * none, or is a repaired load, returns that of {@link #findStartIndex}.
   *
   * @param reportedNames the baselines in the reports of the last failures of these limits
   */
  private Member selectStrictestSnapshot(
      List<Member> earlier,
      List<Approval> approvals,
      Series series,
      List<SeriesName> reportedNames) {
    List<Member> candidates =
        listCandidates(earlier, findStartIndex(earlier, approvals, series), approvals, series);
    Member selected = applyLimits(candidates);
    return Stream.of(
            Stream.of(selected),
            listAlternativeBaselines(earlier, approvals, series, reportedNames).stream(),
            Stream.ofNullable(findFailedBaseline(candidates.getFirst(), earlier, series)))
        .flatMap(Function.identity())
        .filter(baseline -> !rule.allowsChange(baseline.rowCount(), current.rowCount()))
        .max(Comparator.comparingLong(Member::rowCount))
        .filter(baseline ->
            baseline.rowCount() > current.rowCount()
                || !rule.allowsChange(selected.rowCount(), current.rowCount())
                || !isRepairOf(baseline, earlier, series))
        .orElse(selected);
  }

  /** Whether the current snapshot passes the last good version before the failures up to load. */
  private boolean isRepairOf(Member load, List<Member> earlier, Series series) {
    Set<String> failedNames = new HashSet<>(collectFailedNames(series));
    Member baseline = findFailedBaseline(load, earlier, series);
    while (baseline != null && failedNames.remove(baseline.name())) {
      baseline = findFailedBaseline(baseline, earlier, series);
    }
    return baseline != null && rule.allowsChange(baseline.rowCount(), current.rowCount());
  }

  /** Returns what {@code first} failed against under 0.3.0, unless it has been approved since. */
  private @Nullable Member findFailedBaseline(Member first, List<Member> earlier, Series series) {
    if (series.approvals.stream()
        .filter(approval -> approval.snapshotId().equals(first.id()))
        .anyMatch(approval -> hasSameLimits(approval) || approval.isAcceptance())) {
      return null;
    }
    Member baseline =
        series.olderFailures.stream()
            .filter(failure -> failure.snapshotName().equals(first.name()))
            .filter(failure -> hasSameLimits(failure.createApproval("")))
            .max(
                Comparator.comparing((OlderFailure each) -> each.userName().equals(user.name()))
                    .thenComparingLong(OlderFailure::finishTimeMillis)
                    .thenComparing(OlderFailure::jobId))
            .map(failure -> readBaseline(failure, series))
            .orElse(null);
    if (baseline == null) {
      return null;
    }
    // With previous_snapshot, the report can name any snapshot.
    SeriesName baselineName = SeriesName.parseName(baseline.name());
    if (!baselineName.hasSameSeries(name) || baselineName.compareVersions(name) >= 0) {
      return null;
    }
    return isLost(baseline, series)
        ? baseline
        : earlier.reversed().stream()
            .filter(member -> member.name().equals(baseline.name()))
            .findFirst()
            .orElse(null);
  }

  /** Returns the baseline from each further possible start of limits that have no pass. */
  private List<Member> listAlternativeBaselines(
      List<Member> earlier,
      List<Approval> approvals,
      Series series,
      List<SeriesName> reportedNames) {
    if (findLastIndex(earlier, approvals, this::hasSameLimits) >= 0) {
      return List.of();
    }
    int acceptanceIndex = findLastIndex(earlier, approvals, Approval::isAcceptance);
    Function<List<Member>, Member> selectFromLastPass =
        prefix -> {
          int start = Math.max(findLastIndex(prefix, approvals, _ -> true), acceptanceIndex);
          return applyLimits(listCandidates(earlier, start, approvals, series));
        };
    List<Member> baselines = new ArrayList<>();
    reportedNames.stream()
        .filter(name::hasSameSeries)
        .map(reported ->
            earlier.stream()
                .takeWhile(each -> SeriesName.parseName(each.name()).compareVersions(reported) <= 0)
                .toList())
        .map(selectFromLastPass)
        .forEach(baselines::add);
    // Only for a loss: a baseline from before a growth would let a later loss pass.
    collectFailedNames(series).stream()
        .map(SeriesName::parseName)
        .min(SeriesName::compareVersions)
        .map(firstFailed -> earlier.subList(0, countEarlierVersions(earlier, firstFailed)))
        .map(selectFromLastPass)
        .filter(baseline -> baseline.rowCount() > current.rowCount())
        .ifPresent(baselines::add);
    return baselines;
  }

  private Member selectSnapshot(List<Member> earlier, List<Approval> approvals, Series series) {
    return applyLimits(
        listCandidates(earlier, findStartIndex(earlier, approvals, series), approvals, series));
  }

  private List<Member> listCandidates(
      List<Member> earlier, int start, List<Approval> approvals, Series series) {
    Set<String> failedIds =
        series.outcomes.stream()
            .filter(Outcome::failed)
            .map(Outcome::snapshotId)
            .collect(Collectors.toSet());
    Predicate<Member> isApproved = createApprovalFilter(approvals);
    Stream<Member> candidates;
    if (start >= 0) {
      // A replacement that has displaced every pass of its name inherits the pass.
      Set<String> correctedNames =
          series.members.stream()
              .filter(isApproved)
              .map(Member::name)
              .collect(Collectors.toCollection(HashSet::new));
      earlier.stream().filter(isApproved).map(Member::name).forEach(correctedNames::remove);
      candidates =
          earlier.stream()
              .skip(start)
              .filter(isApproved.or(member -> correctedNames.contains(member.name())));
    } else {
      // No snapshot had passed the rule when these limits were first used.
      boolean hasOnlyFailures = earlier.stream().map(Member::id).allMatch(failedIds::contains);
      candidates =
          earlier.stream()
              .filter(isApproved.or(member -> hasOnlyFailures || !failedIds.contains(member.id())));
    }
    return candidates.toList();
  }

  private Member applyLimits(List<Member> candidates) {
    // A loss that only more lenient limits have passed must not become the baseline of these.
    return candidates.stream()
        .reduce((baseline, next) ->
            rule.allowsChange(baseline.rowCount(), next.rowCount()) ? next : baseline)
        .orElseThrow();
  }

  /**
   * Throws {@code CONFLICT} if the checks of one of {@code earlier}, or of the current snapshot,
   * may be in an unfinished restore. One that release 0.3.0 began does not block the submit.
   */
  private void checkRestored(List<Member> earlier, List<Approval> approvals, Series series) {
    String backupId = series.unfinishedRestoreId;
    if (backupId == null) {
      return;
    }
    Set<String> checkedIds =
        series.outcomes.stream().map(Outcome::snapshotId).collect(Collectors.toSet());
    // The report of a failed check of the current snapshot may be the only record of its baseline.
    if (Stream.concat(earlier.stream(), Stream.of(current))
        .skip(Math.max(findStartIndex(earlier, approvals, series), 0))
        .filter(createApprovalFilter(approvals).negate())
        .anyMatch(member -> member.mayPrecedeUpgrade() && !checkedIds.contains(member.id()))) {
      throw new KeymineException(
          ErrorCode.CONFLICT,
          ("row_count_change: the restore of backup %s is unfinished, so checks up to '%s' may be"
                  + " missing. Repeat 'backup restore', or pass --previous-snapshot or --previous-rows")
              .formatted(backupId, current.name()));
    }
  }

  private static Predicate<Member> createApprovalFilter(List<Approval> approvals) {
    Set<String> approvedIds =
        approvals.stream().map(Approval::snapshotId).collect(Collectors.toSet());
    return member -> approvedIds.contains(member.id());
  }

  private boolean isApprover(String userName) {
    return userName.equals(user.name()) || userName.equals(current.access().owner());
  }

  private boolean hasSameLimits(Approval approval) {
    return approval.equals(Approval.ofPass(approval.snapshotId(), approval.userName(), rule));
  }

  /**
   * Returns the series before the current snapshot, in its order.
   *
   * @param members with the latest snapshot of each name last
   */
  private List<Member> listEarlierSnapshots(
      List<Member> members, List<Approval> approvals, Series series) {
    record Entry(Member member, SeriesName name) {}
    boolean hasVersion = !name.version().isEmpty();
    Map<String, Member> membersById = new LinkedHashMap<>();
    Map<String, Member> latestByName = new HashMap<>();
    for (Member member : members) {
      membersById.merge(member.id(), member, Member::mergeReaders);
      latestByName.put(member.name(), member);
    }
    List<Member> ordered =
        membersById.values().stream()
            .map(member -> new Entry(member, SeriesName.parseName(member.name())))
            .filter(entry -> entry.name.hasSameSeries(name))
            .filter(entry ->
                hasVersion
                    ? entry.name.compareVersions(name) < 0
                    : !entry.member.id().equals(current.id()))
            .sorted(
                Comparator.comparing(Entry::name, SeriesName::compareVersions)
                    .thenComparingLong(entry -> entry.member.createTimeMillis()))
            .map(Entry::member)
            .toList();
    // A snapshot replaces the deleted one of its name. Without a version, it succeeds that one.
    if (!hasVersion) {
      return ordered;
    }
    Predicate<Member> isApproved = createApprovalFilter(approvals);
    List<Member> earlier = new ArrayList<>();
    for (Member member : ordered) {
      Member latest = Objects.requireNonNull(latestByName.get(member.name()));
      if (latest.id().equals(member.id())
          || (isApproved.test(member)
              && !isCorrection(member, latest, earlier, approvals, series))) {
        earlier.add(member);
      }
    }
    return earlier;
  }

  /**
   * Returns whether {@code replacement} displaces the pass of {@code replaced}: it is beyond the
   * limits of that snapshot, has failed no check, and is within the limits of its own baseline.
   *
   * @param earlier the series up to {@code replaced}
   */
  private boolean isCorrection(
      Member replaced,
      Member replacement,
      List<Member> earlier,
      List<Approval> approvals,
      Series series) {
    if (series.rejectedIds.contains(replacement.id())
        || rule.allowsChange(replaced.rowCount(), replacement.rowCount())) {
      return false;
    }
    int end = countEarlierVersions(earlier, SeriesName.parseName(replacement.name()));
    return end == 0
        || rule.allowsChange(
            selectSnapshot(earlier.subList(0, end), approvals, series).rowCount(),
            replacement.rowCount());
  }

  /**
   * @param isFirst whether the current snapshot would start a series, and so skip the rule
   */
  private void checkUnambiguous(List<Member> members, boolean isFirst) {
    if (members.stream()
        .map(member -> SeriesName.parseName(member.name()))
        .anyMatch(other ->
            name.isAmbiguousWith(other)
                || (isFirst && (name.extendsSeriesOf(other) || other.extendsSeriesOf(name))))) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          ("row_count_change: the numbers in '%s' and in another snapshot's name may tell tables"
                  + " or versions apart. Pass --previous-snapshot or --previous-rows, or end the"
                  + " names with a date or a version, such as -2027-01-31, -2027-01-31T14 or -v7")
              .formatted(current.name()));
    }
  }

  /**
   * Returns, for each user and limits, the last check of the latest version that broke the rule
   * under release 0.3.0, the user's own last. Omits those that precede the start of this check's
   * limits or a pass of their own, so that their reports are not needed.
   */
  private List<OlderFailure> listOlderFailures(Series series) {
    List<Member> earlier = listEarlierSnapshots(series.members, series.approvals, series);
    int start = findStartIndex(earlier, series.approvals, series);
    Predicate<OlderFailure> isUnresolved =
        failure -> {
          int index =
              findLastIndex(
                  earlier,
                  series.approvals,
                  each -> each.equals(failure.createApproval(each.snapshotId())));
          return Math.max(start, index)
              < countEarlierVersions(earlier, SeriesName.parseName(failure.snapshotName()));
        };
    Comparator<OlderFailure> seriesOrder =
        Comparator.comparing(
                (OlderFailure failure) -> SeriesName.parseName(failure.snapshotName()),
                SeriesName::compareVersions)
            .thenComparingLong(OlderFailure::finishTimeMillis)
            .thenComparing(OlderFailure::jobId);
    return series.olderFailures.stream()
        .collect(
            Collectors.toMap(
                failure -> failure.createApproval(""),
                failure -> failure,
                BinaryOperator.maxBy(seriesOrder)))
        .values()
        .stream()
        .filter(isUnresolved)
        .sorted(
            Comparator.comparing((OlderFailure failure) -> failure.userName().equals(user.name()))
                .thenComparing(seriesOrder))
        .toList();
  }

  /**
   * Release 0.3.0 kept nothing of a deleted snapshot. Returns whether {@code series} lacks {@code
   * baseline}, which a failure compared with.
   */
  private static boolean isLost(Member baseline, Series series) {
    return series.members.stream()
        .filter(member -> !member.isFromReport())
        .map(Member::name)
        .noneMatch(baseline.name()::equals);
  }

  private @Nullable Member readBaseline(OlderFailure failure, Series series) {
    try {
      return series.checks.stream()
          .filter(job -> job.getId().equals(failure.jobId()))
          .findFirst()
          .map(job -> failure.withBaseline(readReport.apply(job)))
          .orElse(failure)
          .baseline();
    } catch (KeymineException e) {
      throw OlderFailure.translateReportError(failure.jobId(), e);
    }
  }

  private static int countEarlierVersions(List<Member> members, SeriesName bound) {
    return (int)
        members.stream()
            .filter(member -> SeriesName.parseName(member.name()).compareVersions(bound) < 0)
            .count();
  }

  /** Returns the index of the last member that has a matching approval, or -1. */
  private static int findLastIndex(
      List<Member> members, List<Approval> approvals, Predicate<Approval> matchesApproval) {
    Set<String> ids =
        approvals.stream()
            .filter(matchesApproval)
            .map(Approval::snapshotId)
            .collect(Collectors.toSet());
    int index = members.size() - 1;
    while (index >= 0 && !ids.contains(members.get(index).id())) {
      index--;
    }
    return index;
  }
}
