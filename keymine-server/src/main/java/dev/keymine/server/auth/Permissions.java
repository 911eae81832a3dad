package dev.keymine.server.auth;

import dev.keymine.api.JobOptions;
import dev.keymine.api.cluster.User;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The authorization rules. The checks throw {@code PERMISSION_DENIED}, with a message that names
 * only what the caller has sent.
 */
public final class Permissions {
  private static final String EVERY_USER = "*";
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
        || access.readers().contains(caller.name())
        || access.readers().contains(EVERY_USER);
  }

  public static boolean allowsMetrics(User caller, String owner) {
    return caller.monitor() || isOwnerOrAdmin(caller, owner);
  }

  public static void checkReader(User caller, String subject, SnapshotAccess access) {
    checkAllowed(
        allowsRead(caller, access),
        "User '%s' is not a reader of %s".formatted(caller.name(), subject));
  }

  /** Throws unless {@code readers} are valid as {@link SnapshotAccess#readers}. */
  public static void checkReaderNames(List<String> readers) {
    if (readers.size() > MAX_READER_COUNT) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "A snapshot has at most %d readers, not %d".formatted(MAX_READER_COUNT, readers.size()));
    }
    readers.stream()
        .filter(reader -> !reader.equals(EVERY_USER))
        .forEach(reader -> Identifiers.checkName("user", reader));
  }

  /** A misspelled reader would give access to whoever later gets that name. */
  public static void checkReadersExist(List<String> readers, List<User> users) {
    List<String> unknownNames = new ArrayList<>(readers);
    unknownNames.removeAll(List.of(EVERY_USER, User.ADMIN.name()));
    unknownNames.removeAll(users.stream().map(User::name).collect(Collectors.toSet()));
    if (!unknownNames.isEmpty()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "Reader '%s' is not a user; correct the name, or ask an admin to add the user"
              .formatted(unknownNames.getFirst()));
    }
  }

  public static boolean isOwnerOrAdmin(User caller, String owner) {
    return caller.admin() || caller.name().equals(owner);
  }

  private static void checkAllowed(boolean allowed, String message) {
    if (!allowed) {
      throw new KeymineException(ErrorCode.PERMISSION_DENIED, message);
    }
  }
}
