package dev.keymine.raft.model;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.regex.Pattern;

/**
 * Identifies an immutable replicated file.
 *
 * @param id unique to one upload, so that a deleted file never becomes referenced again
 * @param checksum the CRC-32C of the content
 */
public record FileReference(String id, long sizeBytes, long checksum) {
  private static final Pattern ID_PATTERN = Pattern.compile("[0-9a-f-]{36}");

  public FileReference {
    if (!isValidId(id) || sizeBytes < 0) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid file reference: id=" + id + ", sizeBytes=" + sizeBytes);
    }
  }

  public static boolean isValidId(String id) {
    return ID_PATTERN.matcher(id).matches();
  }
}
