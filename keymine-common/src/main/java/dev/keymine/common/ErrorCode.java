package dev.keymine.common;

/**
 * Why an operation failed. Callers decide whether to retry from the code, never from the message.
 */
public enum ErrorCode {
  /** Bad usage, or an option that does not fit the table. */
  INVALID_ARGUMENT,
  /** A malformed or ambiguous input file. */
  INVALID_INPUT,
  /** Input past a documented limit. */
  LIMIT_EXCEEDED,
  NOT_FOUND,
  /** The request contradicts stored state. */
  CONFLICT,
  UNAUTHENTICATED,
  PERMISSION_DENIED,
  /** A peer or a quorum did not answer. The request may or may not have been executed. */
  UNAVAILABLE,
  /** A shard file is missing, unreadable or different from the snapshot's on one worker. */
  SHARD_UNAVAILABLE,
  /** A worker lacks recomputable state that the request needs, or that state is corrupt. */
  STATE_LOST,
  /** The request comes from a driver that has been replaced, or from a finished job. */
  STALE_EPOCH,
  /** A memory reservation failed. */
  MEMORY_EXHAUSTED,
  DISK_FULL,
  /** The operation was cancelled, or its thread was interrupted. */
  CANCELLED,
  INTERNAL
}
