package dev.keymine.api;

import dev.keymine.common.KeymineException;
import java.util.Locale;

/** Why a job's result may lack items. The items that it has are exact. */
public enum PartialReason {
  /** The job's options limit the size of a left-hand side. */
  MAX_LHS,
  TIMEOUT,
  /** The agree sets or the items outgrew the driver's memory. */
  RESULT_TOO_LARGE,
  /** A worker's memory pool stayed too small for the job. */
  OUT_OF_MEMORY,
  /** A worker's cache directory is full. */
  DISK_FULL,

  /** The search has not ended: this is an interim result, or that of an interrupted command. */
  INTERRUPTED;

  /** Returns the reason for a search that {@code failure} has stopped, or else throws it. */
  public static PartialReason fromFailure(KeymineException failure) {
    return switch (failure.getCode()) {
      case MEMORY_EXHAUSTED -> OUT_OF_MEMORY;
      case DISK_FULL -> DISK_FULL;
      default -> throw failure;
    };
  }

  /** Returns the cause, as a clause of a message. */
  public String getDescription() {
    return switch (this) {
      case MAX_LHS -> "limited by --max-lhs";
      case TIMEOUT -> "timeout";
      case RESULT_TOO_LARGE -> "the result is too large; limit it with --max-lhs or --columns";
      case OUT_OF_MEMORY -> "a worker ran out of memory";
      case DISK_FULL -> "the disk of a worker or a coordinator is full";
      case INTERRUPTED -> "interrupted";
    };
  }

  /** Returns the name in the API and in stored jobs, such as {@code max_lhs}. */
  public String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
