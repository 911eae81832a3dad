package dev.keymine.storage.lake;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Maps the locations in a table's metadata to paths of {@code store}.
 *
 * @param directory where the table was found
 * @param recordedDirectory what its metadata calls that directory. A table that was copied or moved
 *     is thereby read from its own files, and not from the original's.
 */
public record TablePaths(FileStore store, String directory, String recordedDirectory) {
  public static final String ICEBERG_VERSION_HINT = "/metadata/version-hint.text";

  private static final int MAX_CONCURRENT_LOOKUPS = 64;
  private static final Pattern S3_SCHEME = Pattern.compile("^s3[an]://");
  private static final Pattern FILE_SCHEME = Pattern.compile("^file:/+");

  /** Returns the path of a file, which may lie outside the table. */
  public String resolveLocation(String location) {
    String path = unifyScheme(location);
    String recordedPrefix = unifyScheme(recordedDirectory + "/").replaceFirst("/+$", "/");
    if (path.startsWith(recordedPrefix)) {
      return store.normalizePath(directory + "/" + path.substring(recordedPrefix.length()));
    }
    boolean readable =
        FileReference.isS3Path(path)
            || (path.startsWith("/") && !FileReference.isS3Path(directory));
    if (!readable) {
      throw InputErrors.createInvalidInput(
          directory,
          "the table refers to "
              + location
              + ", which is neither in S3 nor in the table's file system");
    }
    return store.normalizePath(path);
  }

  /** Returns the current version of each of {@code locations}. A missing file is an error. */
  public Map<String, FileReference> findFiles(Collection<String> locations) {
    List<String> distinct = List.copyOf(new LinkedHashSet<>(locations));
    InputErrors.checkFileCount(distinct.size());
    List<FileReference> files =
        Futures.mapConcurrently(
            distinct, MAX_CONCURRENT_LOOKUPS, location -> findFile(resolveLocation(location)));
    Map<String, FileReference> filesByLocation = new HashMap<>();
    for (int i = 0; i < files.size(); i++) {
      filesByLocation.put(distinct.get(i), files.get(i));
    }
    return filesByLocation;
  }

  private FileReference findFile(String path) {
    FileReference file = store.findFile(path);
    if (file == null) {
      throw InputErrors.createInvalidInput(
          directory,
          "this version needs "
              + path
              + ", which does not exist; it may have been vacuumed or expired");
    }
    return file;
  }

  /** Throws {@code INVALID_INPUT} unless {@code file} has the size that the metadata records. */
  public static void checkSize(FileReference file, long recordedBytes) {
    if (file.sizeBytes() != recordedBytes) {
      throw InputErrors.createInvalidInput(
          file.path(),
          "the file has %d bytes, but the table's metadata records %d; it is truncated, or was overwritten"
              .formatted(file.sizeBytes(), recordedBytes));
    }
  }

  /** Returns the error for a failure of a table format's library, which may wrap one of ours. */
  public KeymineException describeFailure(String formatName, Exception failure) {
    Throwable last = failure;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof KeymineException known) {
        return known;
      }
      last = cause;
    }
    return new KeymineException(
        ErrorCode.INVALID_INPUT,
        "%s: cannot read the %s table: %s"
            .formatted(
                directory,
                formatName,
                Objects.requireNonNullElse(last.getMessage(), last.toString())
                    .replace(recordedDirectory, directory)
                    .replaceAll("\\s+", " ")),
        failure);
  }

  /** Replaces Hadoop's {@code s3a://} and {@code s3n://} by {@code s3://}. */
  public static String unifyS3Scheme(String location) {
    return S3_SCHEME.matcher(location).replaceFirst(FileReference.S3_PREFIX);
  }

  public static boolean isIcebergMetadata(String path) {
    return path.endsWith(".metadata.json") || path.endsWith(".metadata.json.gz");
  }

  /** Returns the table's directory if {@code path} is the version hint of a Hadoop table. */
  public static @Nullable String findHintedTable(String path) {
    int end = path.length() - ICEBERG_VERSION_HINT.length();
    return !("/" + path).endsWith(ICEBERG_VERSION_HINT)
        ? null
        : end < 0 ? "." : path.substring(0, end);
  }

  /** Like {@link #unifyS3Scheme}, and also removes {@code file:}. */
  public static String unifyScheme(String location) {
    return FILE_SCHEME.matcher(unifyS3Scheme(location)).replaceFirst("/");
  }
}
