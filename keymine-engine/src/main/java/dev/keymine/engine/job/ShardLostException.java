package dev.keymine.engine.job;

/**
 * The cause of a {@code SHARD_UNAVAILABLE} failure that a driver does not retry, because no copy of
 * the shard is readable and the job does not wait for one.
 */
public final class ShardLostException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ShardLostException(String shardId) {
    super("No readable copy of shard " + shardId);
  }
}
