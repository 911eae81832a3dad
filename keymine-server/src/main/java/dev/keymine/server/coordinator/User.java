package dev.keymine.server.coordinator;

/**
 * An authenticated user.
 *
 * @param admin may manage users and workers, and act on every job and snapshot
 * @param highPriority may submit jobs with high priority
 */
public record User(String name, boolean admin, boolean highPriority) {
  /** The built-in user, whose token is part of the coordinators' credentials. */
  public static final User ADMIN = new User("admin", true, true);
}
