package dev.keymine.cli.option;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a local date, an RFC 3339 time, or a duration before now. */
public final class TimeConverter implements ITypeConverter<Instant> {
  @Override
  public Instant convert(String text) {
    try {
      if (text.contains("T")) {
        return Instant.parse(text);
      }
      return text.contains("-")
          ? LocalDate.parse(text).atStartOfDay(ZoneId.systemDefault()).toInstant()
          : Instant.now().minus(new DurationConverter().convert(text));
    } catch (DateTimeParseException | TypeConversionException failure) {
      throw new TypeConversionException(
          "'" + text + "' is not a time such as 2027-01-31, 2027-01-31T06:00:00Z or 7d (ago)");
    }
  }
}
