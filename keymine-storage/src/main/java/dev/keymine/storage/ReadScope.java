package dev.keymine.storage;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.s3.S3Path;
import dev.keymine.storage.spi.CatalogTable;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.storage.spi.FileReference;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;

/**
 * The files that a user who is not an admin may read.
 *
 * @param grants directories and files relative to the data root, and S3 and catalog prefixes, and
 *     database URLs
 */
public record ReadScope(String userName, List<String> grants) {
  /** Throws {@code PERMISSION_DENIED} if {@code path} is outside the grants. Accesses no file. */
  public void checkPath(String path) {
    if (grants.stream().noneMatch(grant -> coversPath(grant, path))) {
      throw new KeymineException(
          ErrorCode.PERMISSION_DENIED,
          "User '%s' may read only %s, not '%s'; an admin grants more with 'user set-permissions --paths'"
              .formatted(userName, grants.isEmpty() ? "uploads" : String.join(", ", grants), path));
    }
  }

  private static boolean coversPath(String grant, String path) {
    if (DatabaseUrl.isDatabaseUrl(grant) || DatabaseUrl.isDatabaseUrl(path)) {
      return DatabaseUrl.isDatabaseUrl(grant)
          && DatabaseUrl.isDatabaseUrl(path)
          && DatabaseUrl.parse(grant).coversShard(DatabaseUrl.parse(path));
    }
    if (FileReference.isS3Path(grant) || FileReference.isS3Path(path)) {
      return FileReference.isS3Path(grant)
          && FileReference.isS3Path(path)
          && S3Path.parse(path).startsWith(S3Path.parse(grant));
    }
    if (CatalogTable.isCatalogPath(grant) != CatalogTable.isCatalogPath(path)) {
      return false;
    }
    // Workers normalize a path in the same way before they expand its wildcards.
    Path prefix = normalizePath(grant);
    return prefix.equals(Path.of("")) || normalizePath(path).startsWith(prefix);
  }

  public static Path normalizePath(String text) {
    try {
      return Path.of(text).normalize();
    } catch (InvalidPathException e) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "Invalid path: " + e.getMessage(), e);
    }
  }
}
