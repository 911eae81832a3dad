package dev.keymine.common;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link KeymineException} from which callers choose a recovery. It survives
 * transport between nodes.
 *
 * @param peerId set with {@code UNAVAILABLE} if the called node did answer: the node that it could
 *     not reach, or its own id if it cannot tell which one
 * @param lostShardId set with {@code SHARD_UNAVAILABLE} if no copy of this shard is readable, and
 *     the job must not wait for one
 */
public record Failure(ErrorCode code, @Nullable String peerId, @Nullable String lostShardId)
    implements Serializable {
  public static Failure ofCode(ErrorCode code) {
    return new Failure(code, null, null);
  }

  public static Failure ofLostShard(String shardId) {
    return new Failure(ErrorCode.SHARD_UNAVAILABLE, null, shardId);
  }
}
