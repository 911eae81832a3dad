package dev.keymine.api;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;

/**
 * The position of a job in lists. It stays valid when that job or any other is deleted.
 *
 * @param position the job's submit time, or one more than the previous job's position if that is
 *     later, since the clocks of leaders differ
 */
public record JobCursor(long position, String jobId) {
  /** Precedes every job. */
  public static final JobCursor START = new JobCursor(Long.MAX_VALUE, "");

  /** The inverse of {@link #formatToken}. */
  public static JobCursor parseToken(String token) {
    if (!token.matches("\\d{1,18}-\\w+")) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "'" + token + "' is not a page token");
    }
    int separatorIndex = token.indexOf('-');
    return new JobCursor(
        Long.parseLong(token, 0, separatorIndex, 10), token.substring(separatorIndex + 1));
  }

  public String formatToken() {
    return position + "-" + jobId;
  }
}
