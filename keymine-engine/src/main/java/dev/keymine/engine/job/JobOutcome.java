package dev.keymine.engine.job;

import dev.keymine.api.JobStatistics;
import dev.keymine.api.PartialReason;
import dev.keymine.lattice.ProfileResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a search ended.
 *
 * @param partialReason null if the result is complete
 */
public record JobOutcome(
    @Nullable PartialReason partialReason,
    List<String> unreachableShards,
    ProfileResult result,
    JobStatistics statistics) {
  /** Returns the API name of {@link #partialReason}, or null if the result is complete. */
  public @Nullable String formatPartialReason() {
    return partialReason == null ? null : partialReason.getApiName();
  }
}
