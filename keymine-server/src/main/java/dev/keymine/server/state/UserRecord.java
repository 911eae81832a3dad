package dev.keymine.server.state;

import dev.keymine.api.cluster.User;

/** The replicated state of a user. */
public record UserRecord(User user, String tokenHash) {}
