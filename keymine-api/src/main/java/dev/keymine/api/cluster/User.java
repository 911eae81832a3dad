package dev.keymine.api.cluster;

import java.util.List;
import java.util.Objects;

/**
 * An authenticated user.
 *
 * @param id what owners and readers are stored as. No later user of the same name has it. A user
 *     that a release before 0.5.0 stored has none, and gets its name as the id.
 * @param admin may manage users and workers, and act on every job and snapshot
 * @param highPriority may submit jobs with high priority
 * @param paths the files and directories under the data roots of which the user may create
 *     snapshots, beside {@code users/NAME}; {@code .} is all of them
 * @param monitor may read the metrics of every user
 * @param reusedName whether an earlier user had the name, so that {@code users/NAME} is not granted
 * @param unconfirmed whether a restore has disabled the token until an admin confirms the user
 */
public record User(
    String id,
    String name,
    boolean admin,
    boolean highPriority,
    List<String> paths,
    boolean monitor,
    boolean reusedName,
    boolean unconfirmed) {
  /** The random bytes of a token, which is written in hexadecimal. */
  public static final int TOKEN_BYTES = 32;

  /** The built-in user, whose token is part of the coordinators' credentials. */
  public static final User ADMIN = new User("admin", true, true, List.of());

  public User {
    id = Objects.requireNonNullElse(id, name);
  }

  /** Creates the name and permissions of a user, to whom a cluster has not assigned an id. */
  public User(
      String name, boolean admin, boolean highPriority, List<String> paths, boolean monitor) {
    this(name, name, admin, highPriority, paths, monitor, false, false);
  }

  public User(String name, boolean admin, boolean highPriority, List<String> paths) {
    this(name, admin, highPriority, paths, /* monitor= */ false);
  }

  public User withIdentity(String newId, boolean newReusedName) {
    return new User(newId, name, admin, highPriority, paths, monitor, newReusedName, unconfirmed);
  }

  public User withUnconfirmed(boolean newUnconfirmed) {
    return new User(id, name, admin, highPriority, paths, monitor, reusedName, newUnconfirmed);
  }
}
