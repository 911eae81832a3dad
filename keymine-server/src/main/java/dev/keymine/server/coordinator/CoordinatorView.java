package dev.keymine.server.coordinator;

/** A member of the Raft group. */
public record CoordinatorView(String id, String apiUrl, boolean leader) {}
