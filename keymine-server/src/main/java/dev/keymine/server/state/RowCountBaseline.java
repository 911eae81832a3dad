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
 * @param snapshot null if the contract states the row count, or if there is none
 * @param rowCount null for the first snapshot of a series
 * @param approvals what the submit adds to the {@link SeriesHistory}: the use of {@code snapshot}
 *     as the baseline of these limits, and an acceptance
 */
public record RowCountBaseline(
    @Nullable SnapshotBinding snapshot,
    @Nullable Long rowCount,
    List<SeriesHistory.Approval> approvals) {
  /** Returns the {@code options} of the check, with this baseline in their contract. */
  public JobOptions resolveOptions(JobOptions options) {
    if (snapshot == null) {
      return options;
    }
    Contract contract = Objects.requireNonNull(Objects.requireNonNull(options.task()).contract());
    return options.withTask(RuleTask.ofContract(contract.withPrevious(snapshot.name(), rowCount)));
  }
}
