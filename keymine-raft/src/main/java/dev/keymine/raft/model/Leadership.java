package dev.keymine.raft.model;

import org.jspecify.annotations.Nullable;

/**
 * What one member knows about the leader. It can be stale; only a read barrier confirms it.
 *
 * @param leaderId a hint for redirecting clients, or null during an election
 * @param isLeader whether this member leads {@code term} and has applied all earlier terms'
 *     commands
 */
public record Leadership(long term, @Nullable String leaderId, boolean isLeader) {}
