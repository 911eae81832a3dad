package dev.keymine.server.state;

import dev.keymine.api.User;

/** The replicated state of a user. */
public record UserRecord(User user, String tokenHash) {}
