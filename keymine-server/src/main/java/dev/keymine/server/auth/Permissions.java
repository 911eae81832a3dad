package dev.keymine.server.auth;

import dev.keymine.api.JobOptions;
import dev.keymine.api.cluster.User;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.List;

/**
 * The authorization rules. The checks throw {@code PERMISSION_DENIED}, with a message that names
 * only what the caller has sent.
 */
public final class Permissions {

  private static final int MAX_READER_COUNT = 1_000;

  private Permissions() {}

  public static void checkAdmin(User caller) {
    checkAllowed(caller.admin(), "User '" + caller.name() + "' is not an administrator");
  }

  public static void checkOwner(User caller, String owner, String subject) {
    checkAllowed(
        isOwnerOrAdmin(caller, owner),
        "%s does not belong to user '%s'".formatted(subject, caller.name()));
  }

  public static void checkPriority(User caller, JobOptions.Priority priority) {
    checkAllowed(
        priority != JobOptions.Priority.HIGH || allowsHighPriority(caller),
        "User '" + caller.name() + "' may not submit jobs with high priority");
  }

  public static boolean allowsHighPriority(User caller) {
    return caller.highPriority() || caller.admin();
  }

  public static boolean allowsRead(User caller, SnapshotAccess access) {
    return isOwnerOrAdmin(caller, access.owner())
        || access.readers().contains(caller.id())
        || access.readers().contains(UserIds.EVERY_USER);
  }

  /** {@code ownerName} is the label of a series, which no former user shares with a current one. */
  public static boolean allowsMetrics(User caller, String ownerName) {
    return caller.monitor() || caller.admin() || caller.name().equals(ownerName);
  }

  public static void checkReader(User caller, String subject, SnapshotAccess access) {
    checkAllowed(
        allowsRead(caller, access),
        "User '%s' is not a reader of %s".formatted(caller.name(), subject));
  }

  /** Throws unless {@code readers} are well-formed names, and not too many. */
  public static void checkReaderNames(List<String> readers) {
    if (readers.size() > MAX_READER_COUNT) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "A snapshot has at most %d readers, not %d".formatted(MAX_READER_COUNT, readers.size()));
    }
    readers.stream()
        .filter(reader -> !reader.equals(UserIds.EVERY_USER))
        .forEach(reader -> Identifiers.checkName("user", reader));
  }

  public static boolean isOwnerOrAdmin(User caller, String ownerId) {
    return caller.admin() || caller.id().equals(ownerId);
  }

  private static void checkAllowed(boolean allowed, String message) {
    if (!allowed) {
      throw new KeymineException(ErrorCode.PERMISSION_DENIED, message);
    }
  }
}
