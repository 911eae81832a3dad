package dev.keymine.engine.job;

import java.util.List;

/** Thrown when shards have no reachable copy. The job is held until they have one. */
public final class ShardsUnreachableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient List<String> shardIds;

  public ShardsUnreachableException(List<String> shardIds) {
    super("No reachable copy of shards " + shardIds);
    this.shardIds = List.copyOf(shardIds);
  }

  public List<String> getShardIds() {
    return shardIds;
  }
}
