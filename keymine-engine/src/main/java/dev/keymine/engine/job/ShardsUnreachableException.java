package dev.keymine.engine.job;

import java.util.List;

/** Thrown when shards have no reachable copy. The job is held until they have one. */
public final class ShardsUnreachableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient List<String> shardIds;
  private final boolean hasIsolatedWorker;

  public ShardsUnreachableException(List<String> shardIds) {
    this(shardIds, /* hasIsolatedWorker= */ false);
  }

  public ShardsUnreachableException(List<String> shardIds, boolean hasIsolatedWorker) {
    super("No reachable copy of shards " + shardIds);
    this.shardIds = List.copyOf(shardIds);
    this.hasIsolatedWorker = hasIsolatedWorker;
  }

  /** Returns whether an encoding excluded a worker for its cut links, although it may answer. */
  public boolean hasIsolatedWorker() {
    return hasIsolatedWorker;
  }

  public List<String> getShardIds() {
    return shardIds;
  }
}
