package dev.keymine.server.coordinator;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobOptions;

/** The authorization rules. The checks throw {@code PERMISSION_DENIED}. */
final class Permissions {
  static final String EVERY_USER = "*";

  private Permissions() {}

  static void checkAdmin(User caller) {
    checkAllowed(caller.admin(), "User '" + caller.name() + "' is not an administrator");
  }

  static void checkOwner(User caller, String owner, String subject) {
    checkAllowed(
        isOwnerOrAdmin(caller, owner),
        "%s belongs to user '%s', not to '%s'".formatted(subject, owner, caller.name()));
  }

  static void checkPriority(User caller, JobOptions.Priority priority) {
    checkAllowed(
        priority != JobOptions.Priority.HIGH || allowsHighPriority(caller),
        "User '" + caller.name() + "' may not submit jobs with high priority");
  }

  static boolean allowsHighPriority(User caller) {
    return caller.highPriority() || caller.admin();
  }

  static boolean allowsRowAccess(User caller, SnapshotView snapshot) {
    return isOwnerOrAdmin(caller, snapshot.owner())
        || snapshot.readers().contains(caller.name())
        || snapshot.readers().contains(EVERY_USER);
  }

  private static boolean isOwnerOrAdmin(User caller, String owner) {
    return caller.admin() || caller.name().equals(owner);
  }

  private static void checkAllowed(boolean allowed, String message) {
    if (!allowed) {
      throw new KeymineException(ErrorCode.PERMISSION_DENIED, message);
    }
  }
}
