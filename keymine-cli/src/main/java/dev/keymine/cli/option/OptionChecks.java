package dev.keymine.cli.option;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import org.jspecify.annotations.Nullable;

/** Checks of option values that picocli's types do not express. */
public final class OptionChecks {
  private OptionChecks() {}

  /** Returns {@code value}, or {@code defaultValue} if the option was not given. */
  public static int getAtLeast(
      String option, @Nullable Integer value, int minimum, int defaultValue) {
    if (value == null) {
      return defaultValue;
    }
    require(value >= minimum, option + " must be at least " + minimum + ", not " + value);
    return value;
  }

  public static void require(boolean condition, String message) {
    if (!condition) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }
}
