package dev.keymine.api;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.math.BigDecimal;

/**
 * The most rows that may have to be removed for a rule to hold.
 *
 * @param text a row count such as {@code 10}, or a share of the table such as {@code 0.1%}
 */
public record ErrorLimit(String text) {
  public static final ErrorLimit ZERO = new ErrorLimit("0");

  public ErrorLimit {
    if (!text.matches("[0-9]{1,18}|[0-9]{1,2}(\\.[0-9]{1,12})?%")) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "'%s' is neither a row count, such as 10, nor a percentage below 100, such as 0.1%%"
              .formatted(text));
    }
  }

  /** Returns the limit for a table of {@code rowCount} rows. A percentage is rounded down. */
  public long resolveRowCount(long rowCount) {
    return text.endsWith("%")
        ? new BigDecimal(text.substring(0, text.length() - 1))
            .multiply(BigDecimal.valueOf(rowCount))
            .movePointLeft(2)
            .longValue()
        : Long.parseLong(text);
  }
}
