package dev.keymine.server.auth;

import dev.keymine.api.SnapshotDefinition;
import dev.keymine.api.User;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.ShardLocation;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Decides of which files a user may create a snapshot. Hiding witnesses would not be enough: with
 * {@code --skip-lines}, a snapshot's creator can read any row as the column names.
 */
public final class PathGrants {
  private static final int MAX_PATH_COUNT = 100;
  private static final int MAX_PATH_LENGTH = 1_000;

  private PathGrants() {}

  /** Throws unless {@code paths} are valid as {@link User#paths}. */
  public static void checkGrants(List<String> paths) {
    if (paths.size() > MAX_PATH_COUNT
        || paths.stream().anyMatch(path -> path.length() > MAX_PATH_LENGTH)) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "A user has at most %d paths of %d characters"
              .formatted(MAX_PATH_COUNT, MAX_PATH_LENGTH));
    }
    for (String text : paths) {
      Path path = normalizePath(text);
      if (text.isEmpty() || path.isAbsolute() || path.startsWith("..") || text.contains("*")) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "'%s' is not a directory or file relative to the data root; '.' grants all files"
                .formatted(text));
      }
    }
  }

  /** Throws {@code PERMISSION_DENIED} if {@code definition} can match a file outside the grants. */
  public static void checkAccess(User caller, SnapshotDefinition definition) {
    List<String> grants =
        Stream.concat(Stream.of("users/" + caller.name()), caller.paths().stream()).toList();
    List<Path> prefixes = grants.stream().map(PathGrants::normalizePath).toList();
    if (caller.admin() || prefixes.contains(Path.of(""))) {
      return;
    }
    Stream<String> manifestPaths =
        definition.shards().stream()
            .flatMap(shard -> shard.locations().stream())
            .map(ShardLocation::path);
    for (String path : Stream.concat(definition.patterns().stream(), manifestPaths).toList()) {
      // Workers normalize a path in the same way before they expand its wildcards.
      if (prefixes.stream().noneMatch(normalizePath(path)::startsWith)) {
        throw new KeymineException(
            ErrorCode.PERMISSION_DENIED,
            "User '%s' may read only %s, not '%s'; an admin grants more with 'user add --paths'"
                .formatted(caller.name(), String.join(", ", grants), path));
      }
    }
  }

  private static Path normalizePath(String text) {
    try {
      return Path.of(text).normalize();
    } catch (InvalidPathException e) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "Invalid path: " + e.getMessage(), e);
    }
  }
}
