package dev.keymine.server.coordinator;

/** The replicated state of a user. */
record UserRecord(User user, String tokenHash) {}
