package dev.keymine.cli.option;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a positive duration such as {@code 500ms}, {@code 90s}, {@code 1.5h} or {@code 1h30m}. */
public final class DurationConverter implements ITypeConverter<Duration> {
  /** Replaces any longer duration, so that a deadline in nanoseconds cannot overflow. */
  private static final Duration MAX_DURATION = Duration.ofDays(36_500);

  @Override
  public Duration convert(String text) {
    Matcher term = Pattern.compile("\\G(\\d{1,9}(?:\\.\\d+)?)(ms|s|m|h|d)").matcher(text);
    BigDecimal millis = BigDecimal.ZERO;
    int end = 0;
    while (term.find()) {
      long unitMillis =
          switch (term.group(2)) {
            case "ms" -> 1;
            case "s" -> 1000;
            case "m" -> 60_000;
            case "h" -> 3_600_000;
            default -> 86_400_000;
          };
      millis = millis.add(new BigDecimal(term.group(1)).multiply(BigDecimal.valueOf(unitMillis)));
      end = term.end();
    }
    if (end < text.length() || millis.signum() == 0) {
      throw new TypeConversionException(
          "'" + text + "' is not a positive duration with a unit, such as 90s, 10m or 1h30m");
    }
    return Duration.ofMillis(
        millis
            .min(BigDecimal.valueOf(MAX_DURATION.toMillis()))
            .setScale(0, RoundingMode.CEILING)
            .longValue());
  }
}
