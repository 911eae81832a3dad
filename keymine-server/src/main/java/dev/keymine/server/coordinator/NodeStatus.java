package dev.keymine.server.coordinator;

import org.jspecify.annotations.Nullable;

/**
 * What one coordinator knows of itself.
 *
 * @param ready whether it knows a leader, so that a request is served or redirected
 */
public record NodeStatus(String id, boolean leader, boolean ready, @Nullable String leaderUrl) {}
