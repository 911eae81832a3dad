package dev.keymine.engine.job;

import dev.keymine.api.JobOptions;
import dev.keymine.rpc.FlowTag;

/**
 * Identifies the driver behind a request. Workers refuse an epoch below the highest that they have
 * seen for the job, and schedule by {@code user} and {@code priority}.
 */
public record JobTag(String jobId, long epoch, String user, JobOptions.Priority priority)
    implements FlowTag {
  @Override
  public String getFlowId() {
    return jobId;
  }

  /** Returns the account whose share of CPU time and memory the job uses. */
  public String getAccountName() {
    return user + "/" + priority;
  }

  public int getWeight() {
    return switch (priority) {
      case LOW -> 1;
      case NORMAL -> 4;
      case HIGH -> 32;
    };
  }

  /** Returns whether the account's share is independent of the number of other accounts. */
  @Override
  public boolean isGuaranteed() {
    return priority == JobOptions.Priority.HIGH;
  }
}
