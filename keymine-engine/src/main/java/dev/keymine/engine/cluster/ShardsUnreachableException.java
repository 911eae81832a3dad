package dev.keymine.engine.cluster;

import dev.keymine.api.JobProgress;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.List;

/** Thrown when shards have no reachable copy. The job is held until they have one. */
public final class ShardsUnreachableException extends KeymineException {
  private static final long serialVersionUID = 1L;

  private final transient List<String> shardIds;
  private final boolean hasIsolatedWorker;
  private final transient List<String> holdCauses;

  public ShardsUnreachableException(List<String> shardIds) {
    this(shardIds, /* hasIsolatedWorker= */ false, List.of());
  }

  public ShardsUnreachableException(
      List<String> shardIds, boolean hasIsolatedWorker, List<String> holdCauses) {
    super(ErrorCode.SHARD_UNAVAILABLE, "No reachable copy of shards " + shardIds);
    this.shardIds = List.copyOf(shardIds);
    this.hasIsolatedWorker = hasIsolatedWorker;
    this.holdCauses = List.copyOf(holdCauses);
  }

  /** Returns the value for {@link JobProgress#holdCauses}. */
  public List<String> getHoldCauses() {
    return holdCauses;
  }

  /** Returns whether an encoding excluded a worker for its cut links, although it may answer. */
  public boolean hasIsolatedWorker() {
    return hasIsolatedWorker;
  }

  public List<String> getShardIds() {
    return shardIds;
  }
}
