package dev.keymine.api;

/** A member of the Raft group. */
public record CoordinatorView(String id, String apiUrl, boolean leader) {}
