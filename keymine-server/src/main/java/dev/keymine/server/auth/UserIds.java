package dev.keymine.server.auth;

/**
 * The ids that stand for users in stored owners and readers. An id is {@code NAME#RANDOM}, so that
 * a revoked user's name is known without a record. Releases before 0.5.0 stored the name alone,
 * which is the id of the user who had it at the upgrade, and of no later one.
 */
public final class UserIds {
  public static final String EVERY_USER = "*";

  /** A grant to {@link #EVERY_USER} that a restore has disabled. It matches no user. */
  public static final String EVERY_USER_UNCONFIRMED = "*#unconfirmed";

  private UserIds() {}

  public static String generateId(String name) {
    return name + "#" + Identifiers.generateId();
  }

  public static String getName(String id) {
    int separatorIndex = id.indexOf('#');
    return separatorIndex < 0 ? id : id.substring(0, separatorIndex);
  }
}
