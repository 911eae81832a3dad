package dev.keymine.engine.job;

import dev.keymine.lattice.ProfileResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a search ended.
 *
 * @param partialReason null if the result is complete; otherwise {@code max_lhs}, {@code timeout},
 *     {@code result_too_large}, {@code out_of_memory} or {@code disk_full}
 */
public record JobOutcome(
    @Nullable String partialReason,
    List<String> unreachableShards,
    ProfileResult result,
    JobStatistics statistics) {}
