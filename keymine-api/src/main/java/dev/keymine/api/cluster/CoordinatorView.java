package dev.keymine.api.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A member of the Raft group, as the leader sees it.
 *
 * @param version null if the member is down
 */
public record CoordinatorView(String id, String apiUrl, State state, @Nullable String version) {
  /** {@code UNREADY} answers, but has not caught up; {@code DOWN} does not answer the leader. */
  public enum State {
    LEADER,
    FOLLOWER,
    UNREADY,
    DOWN
  }
}
