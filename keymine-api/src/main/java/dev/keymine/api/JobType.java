package dev.keymine.api;

import dev.keymine.api.result.RuleReport;
import dev.keymine.api.result.ViolationFile;

/** What a job computes. The API calls it the job's {@code kind}. */
public enum JobType {
  /** All minimal keys and dependencies. */
  PROFILE,
  /** A {@link RuleReport.Check} of a {@link Contract}. */
  CHECK,
  /** The rows that violate one {@link Rule}, as a {@link ViolationFile}. */
  VIOLATIONS,
  /** The minimal keys and dependencies that hold within an {@link ErrorLimit}. */
  APPROXIMATE,
  /** The counts of a join of two tables. */
  JOIN,
  /** The inclusions among some tables, ranked as foreign keys. */
  FOREIGN_KEYS
}
