package dev.keymine.server.state;

import dev.keymine.api.RowCountChange;
import dev.keymine.api.RuleVerdict;
import dev.keymine.api.cluster.User;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.api.snapshot.SeriesName;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.server.auth.Permissions;
import dev.keymine.server.state.SeriesHistory.Approval;
import dev.keymine.server.state.SeriesHistory.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the snapshot that a check's {@code row_count_change} compares with: the latest earlier
 * one of the series that has passed the same limits or was accepted, in a check of the same user or
 * of the series' creator.
 */
public final class BaselineSelector {
  private final ClusterState state;
  private final User user;
  private final RowCountChange rule;
  private final Member current;

  private BaselineSelector(ClusterState state, User user, RowCountChange rule, Member current) {
    this.state = state;
    this.user = user;
    this.rule = rule;
    this.current = current;
  }

  /**
   * Returns null if {@code job} has no such rule. Throws if its series is ambiguous, or if {@code
   * user} may not read the previous snapshot.
   */
  public static @Nullable RowCountBaseline selectBaseline(
      ClusterState state, User user, JobSubmission job) {
    RowCountChange rule = job.options().findRowCountChange();
    if (rule == null) {
      return null;
    }
    Member current = Member.of(state.getSnapshot(job.snapshotName(), job.snapshotId()));
    return new BaselineSelector(state, user, rule, current).createBaseline();
  }

  private RowCountBaseline createBaseline() {
    List<Approval> approvals = new ArrayList<>();
    Member previous = null;
    Long rowCount = rule.previousRowCount();
    if (rowCount == null) {
      previous =
          rule.previousSnapshot() == null
              ? findPreviousSnapshot()
              : Member.of(state.getSnapshot(rule.previousSnapshot()));
    }
    if (previous != null) {
      Permissions.checkReader(
          user,
          "the previous snapshot of '%s'; pass --previous-snapshot or --previous-rows"
              .formatted(current.name()),
          previous.access());
      rowCount = previous.rowCount();
      if (rule.previousSnapshot() == null) {
        approvals.add(Approval.ofPass(previous.id(), user.name(), rule));
      }
    }
    if (previous != null && previous.id().equals(current.id())) {
      approvals.add(Approval.ofAcceptance(current.id(), user.name()));
    } else if (rowCount == null || rule.allowsChange(rowCount, current.rowCount())) {
      approvals.add(Approval.ofPass(current.id(), user.name(), rule));
    }
    return new RowCountBaseline(
        previous == null ? null : new SnapshotBinding(previous.name(), previous.id()),
        rowCount,
        approvals);
  }

  /** Returns null for the first snapshot of a series, and an accepted snapshot itself. */
  private @Nullable Member findPreviousSnapshot() {
    // Before the history, so that a concurrent deletion leaves a snapshot in one of the two.
    List<Member> existing = state.listSnapshots().stream().map(Member::of).toList();
    SeriesHistory.Image history = state.getSeriesHistory();
    Set<Approval> approvals =
        Stream.concat(history.approvals().stream(), listApprovalsOfOlderChecks())
            .filter(approval -> listApprovers().contains(approval.userName()))
            .collect(Collectors.toSet());
    Set<String> acceptedIds = new HashSet<>();
    Set<String> passedIds = new HashSet<>();
    for (Approval approval : approvals) {
      String id = approval.snapshotId();
      if (approval.equals(Approval.ofAcceptance(id, approval.userName()))) {
        acceptedIds.add(id);
      } else if (approval.equals(Approval.ofPass(id, approval.userName(), rule))) {
        passedIds.add(id);
      }
    }
    if (acceptedIds.contains(current.id())) {
      return current;
    }
    Map<String, Member> membersById = new LinkedHashMap<>();
    Stream.concat(history.deletedSnapshots().stream(), existing.stream())
        .filter(member -> member.access().owner().equals(current.access().owner()))
        .forEach(member -> membersById.put(member.id(), member));
    List<Member> earlier = listEarlierSnapshots(List.copyOf(membersById.values()));
    if (earlier.stream().map(Member::id).anyMatch(passedIds::contains)) {
      return earlier.get(
          findLastIndex(earlier, id -> passedIds.contains(id) || acceptedIds.contains(id)));
    }
    // These limits are new to the series. They are applied to what no check has approved yet.
    Set<String> approvedIds =
        approvals.stream().map(Approval::snapshotId).collect(Collectors.toSet());
    return earlier.stream()
        .skip(findLastIndex(earlier, approvedIds::contains))
        .reduce((baseline, next) ->
            rule.allowsChange(baseline.rowCount(), next.rowCount()) ? next : baseline)
        .orElse(null);
  }

  private List<String> listApprovers() {
    return List.of(user.name(), current.access().owner());
  }

  /** Returns the series before the current snapshot, in its order. */
  private List<Member> listEarlierSnapshots(List<Member> members) {
    record Entry(Member member, SeriesName name) {}
    SeriesName name = SeriesName.parseName(current.name());
    List<Entry> entries =
        members.stream()
            .map(member -> new Entry(member, SeriesName.parseName(member.name())))
            .toList();
    if (entries.stream().map(Entry::name).anyMatch(name::isAmbiguousWith)) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          ("row_count_change: the numbers in '%s' may tell tables or versions apart. Pass"
                  + " --previous-snapshot or --previous-rows, or end the names with a date or a"
                  + " version, such as -2027-01-31, -2027-01-31T14 or -v7")
              .formatted(current.name()));
    }
    return entries.stream()
        .filter(entry -> entry.name.hasSameSeries(name))
        // Without a version, the series is the deleted snapshots of the same name.
        .filter(entry ->
            name.version().isEmpty()
                ? !entry.member.id().equals(current.id())
                : entry.name.compareVersions(name) < 0)
        .sorted(
            Comparator.comparing(Entry::name, SeriesName::compareVersions)
                .thenComparingLong(entry -> entry.member.createTimeMillis()))
        .map(Entry::member)
        .toList();
  }

  /** Release 0.3.0 recorded no approvals, so its stored checks stand for them. */
  private Stream<Approval> listApprovalsOfOlderChecks() {
    return state.readJobs(JobTable::listJobs).stream()
        .filter(job -> job.submission().baseline() == null)
        .flatMap(job -> Stream.ofNullable(findApproval(job)));
  }

  private static @Nullable Approval findApproval(JobRecord job) {
    JobSubmission check = job.submission();
    RowCountChange checkedRule = check.options().findRowCountChange();
    if (checkedRule == null
        || job.listVerdicts().stream()
            .noneMatch(verdict ->
                verdict.kind().equals(RuleVerdict.ROW_COUNT_CHANGE_KIND)
                    && verdict.status() == RuleVerdict.Status.PASSED)) {
      return null;
    }
    return check.snapshotName().equals(checkedRule.previousSnapshot())
        ? Approval.ofAcceptance(check.snapshotId(), check.owner())
        : Approval.ofPass(check.snapshotId(), check.owner(), checkedRule);
  }

  /** Returns 0 if no snapshot matches. */
  private static int findLastIndex(List<Member> members, Predicate<String> matchesId) {
    int index = Math.max(0, members.size() - 1);
    while (index > 0 && !matchesId.test(members.get(index).id())) {
      index--;
    }
    return index;
  }
}
