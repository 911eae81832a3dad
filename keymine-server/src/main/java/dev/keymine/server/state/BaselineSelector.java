package dev.keymine.server.state;

import dev.keymine.api.RowCountChange;
import dev.keymine.api.RuleVerdict;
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
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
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

  /** Starts the id of a snapshot that is known only from a report. */
  private static final String LOST_ID_PREFIX = "previous-";

  private final ClusterState state;
  private final TermLog log;
  private final User user;
  private final RowCountChange rule;
  private final Member current;
  private final SeriesName name;

  private BaselineSelector(
      ClusterState state, TermLog log, User user, RowCountChange rule, Member current) {
    this.state = state;
    this.log = log;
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
      ClusterState state, TermLog log, User user, JobSubmission job) {
    RowCountChange rule = job.options().findRowCountChange();
    if (rule == null) {
      return null;
    }
    Member current = Member.of(state.getSnapshot(job.snapshotName(), job.snapshotId()));
    return new BaselineSelector(state, log, user, rule, current).createBaseline();
  }

  /**
   * If {@code job} is a failure of release 0.3.0, returns the baseline that only its report names.
   */
  public static @Nullable Member findUnrecordedBaseline(
      ClusterState state, TermLog log, JobRecord job) {
    JobSubmission check = job.submission();
    RowCountChange rule = check.options().findRowCountChange();
    if (rule == null || check.baseline() != null) {
      return null;
    }
    // Neither the row count of this snapshot nor the rights of this user are used.
    Member snapshot =
        new Member(check.snapshotId(), check.snapshotName(), 0, 0, state.getAccess(check));
    User owner = new User(check.owner(), false, false, List.of(), false);
    BaselineSelector selector = new BaselineSelector(state, log, owner, rule, snapshot);
    if (!selector.isOlderFailureOfSeries(job)) {
      return null;
    }
    Series series = selector.readSeries();
    return selector.listOlderFailures(series).stream()
            .map(JobRecord::getId)
            .anyMatch(job.getId()::equals)
        ? selector.findLostBaseline(job, series)
        : null;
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
        .filter(BaselineSelector::isAcceptance)
        .map(Approval::snapshotId)
        .anyMatch(current.id()::equals)) {
      return current;
    }
    List<Member> members = new ArrayList<>();
    for (JobRecord failure : listOlderFailures(series)) {
      Member lost = findLostBaseline(failure, series);
      if (lost != null) {
        members.add(lost);
        approvals.add(Approval.ofBaseline(lost.id(), failure));
      }
    }
    members.addAll(series.members);
    List<Member> earlier = listEarlierSnapshots(members, approvals, series.rejectedIds);
    checkUnambiguous(series.members, earlier.isEmpty());
    return earlier.isEmpty() ? null : selectSnapshot(earlier, approvals, series.failedIds);
  }

  /**
   * The snapshots of the series' creator, and the checks that count.
   *
   * @param approvals those that are {@code recorded}, and those of {@code checks}
   * @param failedIds the snapshots of which a user's latest check has failed
   */
  private record Series(
      List<Member> members,
      List<JobRecord> checks,
      List<Approval> recorded,
      List<Approval> approvals,
      Set<String> rejectedIds,
      Set<String> failedIds) {}

  private Series readSeries() {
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
    List<Member> members =
        Stream.concat(history.deletedSnapshots().stream(), existing.stream())
            .filter(member -> member.access().owner().equals(current.access().owner()))
            .toList();
    Set<String> rejectedIds =
        Stream.concat(
                checks.stream().flatMap(job -> Stream.ofNullable(Rejection.findRejection(job))),
                history.rejections().stream().filter(each -> isApprover(each.userName())))
            .map(Rejection::snapshotId)
            .collect(Collectors.toSet());
    Set<String> failedIds =
        Stream.concat(
                history.outcomes().stream().filter(each -> isApprover(each.userName())),
                checks.stream().map(Outcome::of))
            .collect(Collectors.toMap(Outcome::createKey, each -> each, Outcome::selectLater))
            .values()
            .stream()
            .filter(Outcome::failed)
            .map(Outcome::snapshotId)
            .collect(Collectors.toSet());
    return new Series(members, checks, recorded, approvals, rejectedIds, failedIds);
  }

  private Member selectSnapshot(
      List<Member> earlier, List<Approval> approvals, Set<String> failedIds) {
    int start =
        findLastIndex(earlier, approvals, this::hasSameLimits) < 0
            ? findLastIndex(earlier, approvals, _ -> true)
            : findLastIndex(earlier, approvals, each -> hasSameLimits(each) || isAcceptance(each));
    Stream<Member> candidates;
    if (start >= 0) {
      Set<String> approvedIds =
          approvals.stream().map(Approval::snapshotId).collect(Collectors.toSet());
      candidates = earlier.stream().skip(start).filter(member -> approvedIds.contains(member.id()));
    } else {
      // The rule is new to the series, so no snapshot can have passed it yet.
      boolean hasOnlyFailures = earlier.stream().map(Member::id).allMatch(failedIds::contains);
      candidates =
          earlier.stream().filter(member -> hasOnlyFailures || !failedIds.contains(member.id()));
    }
    // A loss that only more lenient limits have passed must not become the baseline of these.
    return candidates
        .reduce((baseline, next) ->
            rule.allowsChange(baseline.rowCount(), next.rowCount()) ? next : baseline)
        .orElseThrow();
  }

  private boolean isApprover(String userName) {
    return userName.equals(user.name()) || userName.equals(current.access().owner());
  }

  private boolean hasSameLimits(Approval approval) {
    return approval.equals(Approval.ofPass(approval.snapshotId(), approval.userName(), rule));
  }

  private static boolean isAcceptance(Approval approval) {
    return approval.equals(Approval.ofAcceptance(approval.snapshotId(), approval.userName()));
  }

  /**
   * Returns the series before the current snapshot, in its order.
   *
   * @param members with the latest snapshot of each name last
   */
  private List<Member> listEarlierSnapshots(
      List<Member> members, List<Approval> approvals, Set<String> rejectedIds) {
    record Entry(Member member, SeriesName name) {}
    // A snapshot replaces the deleted one of its name. That one's pass still counts if the new one
    // is within the limits of it, or has failed any check. Without a version, it succeeds that one.
    boolean hasVersion = !name.version().isEmpty();
    Set<String> approvedIds =
        approvals.stream().map(Approval::snapshotId).collect(Collectors.toSet());
    Map<String, Member> membersById = new LinkedHashMap<>();
    Map<String, Member> latestByName = new HashMap<>();
    for (Member member : members) {
      membersById.put(member.id(), member);
      latestByName.put(member.name(), member);
    }
    Predicate<Member> isRetained =
        member -> {
          Member latest = Objects.requireNonNull(latestByName.get(member.name()));
          return latest.id().equals(member.id())
              || (approvedIds.contains(member.id())
                  && (rejectedIds.contains(latest.id())
                      || rule.allowsChange(member.rowCount(), latest.rowCount())));
        };
    return membersById.values().stream()
        .filter(member -> !hasVersion || isRetained.test(member))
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
   * Returns, for each user and limits, the latest check in which the series broke the rule under
   * release 0.3.0, the user's own last. Omits those whose limits the series has passed since, so
   * that their reports are not needed.
   */
  private List<JobRecord> listOlderFailures(Series series) {
    List<Member> earlier =
        listEarlierSnapshots(series.members, series.approvals, series.rejectedIds);
    Predicate<JobRecord> isUnresolved =
        failure -> {
          int index =
              findLastIndex(
                  earlier,
                  series.approvals,
                  each ->
                      isAcceptance(each)
                          || each.equals(Approval.ofBaseline(each.snapshotId(), failure)));
          SeriesName failedName = SeriesName.parseName(failure.submission().snapshotName());
          return index < 0
              || SeriesName.parseName(earlier.get(index).name()).compareVersions(failedName) < 0;
        };
    return series.checks.stream()
        .filter(this::isOlderFailureOfSeries)
        .collect(
            Collectors.toMap(
                failure -> Approval.ofBaseline("", failure),
                failure -> failure,
                BinaryOperator.maxBy(Comparator.comparingLong(JobRecord::finishTimeMillis))))
        .values()
        .stream()
        .filter(isUnresolved)
        .sorted(
            Comparator.comparing((JobRecord job) -> job.submission().owner().equals(user.name()))
                .thenComparingLong(JobRecord::finishTimeMillis))
        .toList();
  }

  /**
   * Release 0.3.0 kept nothing of a deleted snapshot. Returns the one that {@code failure} compared
   * with, from its report, unless {@code series} has that snapshot.
   */
  private @Nullable Member findLostBaseline(JobRecord failure, Series series) {
    for (JsonObject check : log.readReport(failure).getObjects("checks")) {
      String previousName = check.findString("previous_snapshot");
      if (previousName != null
          && series.members.stream()
              .filter(member -> !member.id().startsWith(LOST_ID_PREFIX))
              .map(Member::name)
              .noneMatch(previousName::equals)) {
        return Member.ofUnrecorded(
            new SnapshotBinding(previousName, LOST_ID_PREFIX + failure.getId()),
            check.getLong("previous_row_count"),
            current.access().owner(),
            failure.submission().owner());
      }
    }
    return null;
  }

  private boolean isOlderFailureOfSeries(JobRecord job) {
    JobSubmission check = job.submission();
    RuleVerdict.Status status = SeriesHistory.findChangeStatus(job);
    return check.baseline() == null
        && (status == RuleVerdict.Status.FAILED || status == RuleVerdict.Status.WARNED)
        && check.options().findUnresolvedChange() != null
        && state.getAccess(check).owner().equals(current.access().owner())
        && SeriesName.parseName(check.snapshotName()).hasSameSeries(name);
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
