package dev.keymine.engine.job;

import dev.keymine.api.JobStatistics;
import dev.keymine.api.PartialReason;
import dev.keymine.api.result.RuleReport;
import org.jspecify.annotations.Nullable;

/**
 * How a job with a {@code RuleTask} ended.
 *
 * @param partialReason null unless an approximate search has not checked all levels
 */
public record RuleOutcome(
    @Nullable PartialReason partialReason, RuleReport report, JobStatistics statistics) {}
