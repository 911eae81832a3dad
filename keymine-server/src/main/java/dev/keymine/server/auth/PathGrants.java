package dev.keymine.server.auth;

import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.ReadScope;
import dev.keymine.storage.s3.S3Path;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.ShardLocation;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
      if (DatabaseUrl.isDatabaseUrl(text)) {
        var _ = DatabaseUrl.parse(text);
        continue;
      }
      if (FileReference.isS3Path(text)) {
        var _ = S3Path.parse(text);
      }
      Path path = ReadScope.normalizePath(text);
      if (text.isEmpty() || path.isAbsolute() || path.startsWith("..") || text.contains("*")) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "'%s' is not a directory or file relative to the data root, or an S3 prefix; '.' grants all files on the workers"
                .formatted(text));
      }
    }
  }

  /** Throws {@code PERMISSION_DENIED} if {@code definition} can match a file outside the grants. */
  public static void checkAccess(User caller, SnapshotDefinition definition) {
    if (!caller.admin() && definition.inputOptions().table().s3Endpoint() != null) {
      // The workers would send requests, signed with their credentials, to a server of the user's
      // choice.
      throw new KeymineException(
          ErrorCode.PERMISSION_DENIED,
          "Only an admin may pass --s3-endpoint; an admin sets the default with AWS_ENDPOINT_URL_S3 on the workers");
    }
    Stream<String> manifestPaths =
        definition.shards().stream()
            .flatMap(shard -> shard.locations().stream())
            .map(ShardLocation::path);
    Stream<String> patterns =
        definition.namesDatabase()
            ? definition.listDatabaseUrls().stream().map(DatabaseUrl::formatUrl)
            : definition.patterns().stream();
    checkPaths(caller, Stream.concat(patterns, manifestPaths));
  }

  /** Throws {@code PERMISSION_DENIED} if any of {@code paths} is outside the grants. */
  public static void checkPaths(User caller, Stream<String> paths) {
    ReadScope scope = findScope(caller);
    paths.forEach(path -> {
      if (path.startsWith(Upload.PATH_PREFIX)) {
        throw new KeymineException(
            ErrorCode.PERMISSION_DENIED, "An uploaded file belongs to its own snapshot alone");
      }
      if (scope != null) {
        scope.checkPath(path);
      }
    });
  }

  /** Returns null for an admin, who may read every file. */
  public static @Nullable ReadScope findScope(User caller) {
    Stream<String> ownDirectory =
        caller.reusedName() ? Stream.empty() : Stream.of("users/" + caller.name());
    return caller.admin()
        ? null
        : new ReadScope(
            caller.name(), Stream.concat(ownDirectory, caller.paths().stream()).toList());
  }
}
