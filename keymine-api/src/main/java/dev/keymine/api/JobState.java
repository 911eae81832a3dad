package dev.keymine.api;

/** The life cycle of a job. */
public enum JobState {
  QUEUED,
  RUNNING,
  /** Waiting for shards that have no reachable copy. */
  HELD,
  COMPLETE,
  PARTIAL,
  FAILED,
  CANCELLED;

  public boolean isFinal() {
    return switch (this) {
      case QUEUED, RUNNING, HELD -> false;
      case COMPLETE, PARTIAL, FAILED, CANCELLED -> true;
    };
  }

  /** Defines the transitions. A queued job completes directly from an equal job's result. */
  public boolean allowsTransition(JobState target) {
    return switch (this) {
      case QUEUED, RUNNING, HELD -> target != this;
      case COMPLETE, PARTIAL, FAILED, CANCELLED -> false;
    };
  }
}
