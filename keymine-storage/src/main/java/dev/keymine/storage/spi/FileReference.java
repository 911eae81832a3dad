package dev.keymine.storage.spi;

/**
 * A file as it was listed.
 *
 * @param path relative to a worker's data root, or an {@code s3://} URL without escapes
 * @param version the ETag of an object, or the modification time of a local file
 */
public record FileReference(String path, long sizeBytes, String version) {
  public static final String S3_PREFIX = "s3://";

  public static boolean isS3Path(String path) {
    return path.startsWith(S3_PREFIX);
  }
}
