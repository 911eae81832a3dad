package dev.keymine.server.state;

import dev.keymine.api.cluster.User;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The users of the replicated state. {@link ClusterState} guards it. */
final class UserTable {
  private final Map<String, UserRecord> usersByTokenHash = new TreeMap<>();

  List<UserRecord> listRecords() {
    return List.copyOf(usersByTokenHash.values());
  }

  @Nullable UserRecord findUser(String tokenHash) {
    return usersByTokenHash.get(tokenHash);
  }

  void addUser(UserRecord added) {
    UserRecord tokenOwner = usersByTokenHash.get(added.tokenHash());
    if (added.equals(tokenOwner)) {
      return;
    }
    String name = added.user().name();
    if (name.equals(User.ADMIN.name())
        || usersByTokenHash.values().stream().anyMatch(other -> other.user().name().equals(name))) {
      throw new KeymineException(
          ErrorCode.CONFLICT, "User '" + name + "' already exists; revoke it to replace its token");
    }
    if (tokenOwner != null) {
      throw new KeymineException(ErrorCode.CONFLICT, "Another user has this token");
    }
    usersByTokenHash.put(added.tokenHash(), added);
  }

  void revokeUser(String name) {
    if (!usersByTokenHash.values().removeIf(user -> user.user().name().equals(name))) {
      throw new KeymineException(ErrorCode.NOT_FOUND, "User '" + name + "' does not exist");
    }
  }

  void clear() {
    usersByTokenHash.clear();
  }
}
