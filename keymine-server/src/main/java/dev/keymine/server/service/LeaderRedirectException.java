package dev.keymine.server.service;

import org.jspecify.annotations.Nullable;

/** Thrown by a coordinator that is not the leader. The request was not executed. */
public final class LeaderRedirectException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final @Nullable String leaderUrl;

  public LeaderRedirectException(NodeStatus status) {
    super(formatMessage(status));
    leaderUrl = status.leaderUrl();
  }

  private static String formatMessage(NodeStatus status) {
    if (status.leaderUrl() != null) {
      return "The leader is " + status.leaderUrl();
    }
    return "The cluster has no leader"
        + (status.rejoinWait() == null ? "" : ". " + status.rejoinWait().reason());
  }

  /** Returns the base URL of the leader's HTTP API, or null if no leader is known. */
  public @Nullable String getLeaderUrl() {
    return leaderUrl;
  }
}
