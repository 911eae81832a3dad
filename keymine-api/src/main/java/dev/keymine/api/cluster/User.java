package dev.keymine.api.cluster;

import java.util.List;

/**
 * An authenticated user.
 *
 * @param admin may manage users and workers, and act on every job and snapshot
 * @param highPriority may submit jobs with high priority
 * @param paths the files and directories under the data roots of which the user may create
 *     snapshots, beside {@code users/NAME}; {@code .} is all of them
 * @param monitor may read the metrics of every user
 */
public record User(
    String name, boolean admin, boolean highPriority, List<String> paths, boolean monitor) {
  /** The random bytes of a token, which is written in hexadecimal. */
  public static final int TOKEN_BYTES = 32;

  /** The built-in user, whose token is part of the coordinators' credentials. */
  public static final User ADMIN = new User("admin", true, true, List.of());

  public User(String name, boolean admin, boolean highPriority, List<String> paths) {
    this(name, admin, highPriority, paths, /* monitor= */ false);
  }
}
