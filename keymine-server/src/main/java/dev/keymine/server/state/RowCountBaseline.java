package dev.keymine.server.state;

import dev.keymine.api.Contract;
import dev.keymine.api.JobOptions;
import dev.keymine.api.RuleTask;
import dev.keymine.api.join.SnapshotBinding;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a check's {@code row_count_change} compares with. It is fixed when the check is submitted.
 *
 * @param snapshot null for a row count that a user has stated
 * @param rowCount null if a release before 0.5.0 skipped the rule
 * @param approvals empty except in the checks of release 0.4.0
 */
public record RowCountBaseline(
    @Nullable SnapshotBinding snapshot,
    @Nullable Long rowCount,
    List<LegacySeriesHistory.Approval> approvals) {
  public RowCountBaseline(@Nullable SnapshotBinding snapshot, @Nullable Long rowCount) {
    this(snapshot, rowCount, List.of());
  }

  /** Returns the {@code options} of the check, with this baseline in their contract. */
  public JobOptions resolveOptions(JobOptions options) {
    Contract contract = Objects.requireNonNull(Objects.requireNonNull(options.task()).contract());
    return options.withTask(
        RuleTask.ofContract(
            contract.withPrevious(snapshot == null ? null : snapshot.name(), rowCount)));
  }
}
