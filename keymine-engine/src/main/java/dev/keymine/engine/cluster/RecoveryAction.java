package dev.keymine.engine.cluster;

/**
 * What can overcome a failure. Each caller takes the actions that it is able to, and throws
 * otherwise.
 */
public enum RecoveryAction {
  /** A worker or a link is down. Other workers take over, or the job waits for it. */
  REASSIGN_WORK,
  /** One copy of a shard is unreadable. */
  READ_OTHER_REPLICA,
  RECOMPUTE_STATE,
  RETRY_WITH_LESS_MEMORY,
  /** The task was cancelled or replaced, so only the node that started it may start it again. */
  RESTART_TASK,
  FAIL_JOB
}
