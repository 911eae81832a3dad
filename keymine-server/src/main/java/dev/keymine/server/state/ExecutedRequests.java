package dev.keymine.server.state;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The replies to the latest {@link Command.ExecuteOnce}s. {@link ClusterState} guards it. */
final class ExecutedRequests {
  /** About 2 MB of heap. A change of it would make the replay of a log differ. */
  static final int MAX_STORED_COUNT = 10_000;

  /** Oldest first. */
  private final SequencedMap<String, String> repliesByKey = new LinkedHashMap<>();

  @Nullable String findReply(String requestKey) {
    return repliesByKey.get(requestKey);
  }

  /** Returns {@code reply}. */
  String addReply(String requestKey, String reply) {
    repliesByKey.put(requestKey, reply);
    if (repliesByKey.size() > MAX_STORED_COUNT) {
      repliesByKey.pollFirstEntry();
    }
    return reply;
  }

  Map<String, String> listReplies() {
    return new LinkedHashMap<>(repliesByKey);
  }

  void replaceReplies(@Nullable Map<String, String> replies) {
    repliesByKey.clear();
    if (replies != null) {
      repliesByKey.putAll(replies);
    }
  }
}
