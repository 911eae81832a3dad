package dev.keymine.cli.cluster;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a size such as {@code 512m} or {@code 12g}, in the binary units of the JVM's options. */
public final class ByteSizeConverter implements ITypeConverter<Long> {
  private static final Pattern SIZE = Pattern.compile("([1-9][0-9]{0,11})([kmgt])(?:i?b)?");

  @Override
  public Long convert(String text) {
    Matcher size = SIZE.matcher(text.toLowerCase(Locale.ROOT));
    if (!size.matches()) {
      throw new TypeConversionException("'" + text + "' is not a size such as 512m or 12g");
    }
    long unitBytes = 1L << (10 * (1 + "kmgt".indexOf(size.group(2))));
    return Math.multiplyExact(Long.parseLong(size.group(1)), unitBytes);
  }
}
