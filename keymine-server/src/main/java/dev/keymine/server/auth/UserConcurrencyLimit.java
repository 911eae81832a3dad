package dev.keymine.server.auth;

import dev.keymine.api.cluster.User;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Bounds the operations of one kind that each user has in progress. */
public final class UserConcurrencyLimit {
  private final String operationName;
  private final int maxCount;
  private final Map<String, Integer> countByUser = new ConcurrentHashMap<>();

  public UserConcurrencyLimit(String operationName, int maxCount) {
    this.operationName = operationName;
    this.maxCount = maxCount;
  }

  /** Runs {@code operation}, or throws {@code LIMIT_EXCEEDED}. */
  public <T> T runLimited(User caller, Supplier<T> operation) {
    try {
      if (countByUser.merge(caller.name(), 1, Integer::sum) > maxCount) {
        throw new KeymineException(
            ErrorCode.LIMIT_EXCEEDED,
            "User '%s' already has %d %s in progress"
                .formatted(caller.name(), maxCount, operationName));
      }
      return operation.get();
    } finally {
      countByUser.computeIfPresent(caller.name(), (_, count) -> count == 1 ? null : count - 1);
    }
  }
}
