package dev.keymine.storage.s3;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.FileReference;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The parts of {@code s3://bucket/key}. The key has no escapes, and no slash at its end. */
public record S3Path(String bucket, String key) {
  private static final Pattern SYNTAX =
      Pattern.compile("s3://([\\w.-]+)(?:/(.*?))?/?", Pattern.DOTALL);

  /**
   * Throws {@code INVALID_ARGUMENT} for the segments {@code .} and {@code ..}, which some stores
   * resolve, so that a path could leave the prefix that a user is granted.
   */
  public static S3Path parse(String path) {
    Matcher matcher = SYNTAX.matcher(path);
    if (!matcher.matches()) {
      // The text is not repeated, since it may be a URL with a password.
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid S3 path; expected s3://BUCKET/KEY, without credentials or wildcards in BUCKET");
    }
    for (String segment : path.split("[/\\\\]", -1)) {
      if (segment.equals(".") || segment.equals("..")) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "An S3 path cannot have the segment '" + segment + "': " + path);
      }
    }
    return new S3Path(matcher.group(1), Objects.requireNonNullElse(matcher.group(2), ""));
  }

  /** Returns what the keys below this path start with. */
  String getPrefix() {
    return key.isEmpty() ? "" : key + "/";
  }

  /** Returns whether this path is {@code ancestor} or lies below it. */
  public boolean startsWith(S3Path ancestor) {
    return bucket.equals(ancestor.bucket) && getPrefix().startsWith(ancestor.getPrefix());
  }

  @Override
  public String toString() {
    return FileReference.S3_PREFIX + bucket + (key.isEmpty() ? "" : "/" + key);
  }
}
