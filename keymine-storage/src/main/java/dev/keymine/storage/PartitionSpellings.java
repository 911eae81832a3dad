package dev.keymine.storage;

import dev.keymine.storage.spi.FileSelection;
import dev.keymine.storage.spi.InputErrors;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses partition directories that are different as text, but one value or one column to an
 * engine that infers their types, as {@code month=01} and {@code month=1} are to Spark.
 */
final class PartitionSpellings {
  /** What Hive, DuckDB, Python and pandas write for NULL. */
  private static final Pattern NULL_TEXT =
      Pattern.compile("__HIVE_DEFAULT_PARTITION__|NULL|null|None|nan|NaT|<NA>|\\\\N");

  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,4})?");

  private static final String NULL_KEY = "NULL";

  /** A separate class, so that only a table with such values loads the formatter. */
  private static final class Times {
    static final DateTimeFormatter FORMAT =
        new DateTimeFormatterBuilder()
            .appendPattern("uuuu-M-d[[' ']['T']H:m[:s")
            .optionalStart()
            .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, true)
            .appendPattern("]][XXX][X]]")
            .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
            .toFormatter(Locale.ROOT);
  }

  private PartitionSpellings() {}

  /**
   * Throws {@code INVALID_INPUT} if a directory of {@code selectedPaths} has another spelling in
   * {@code unfilteredPaths}, unless {@code selection} names the partition columns.
   */
  static void checkSpellings(
      FileSelection selection, List<String> selectedPaths, List<String> unfilteredPaths) {
    if (selection.options().partitionColumns() != null) {
      return;
    }
    Set<String> selectedDirectories = listDirectories(selectedPaths);
    Map<String, List<String>> directoriesByColumn =
        listDirectories(unfilteredPaths).stream()
            .collect(
                Collectors.groupingBy(
                    directory -> getColumnName(directory).toLowerCase(Locale.ROOT),
                    LinkedHashMap::new,
                    Collectors.toList()));
    for (List<String> directories : directoriesByColumn.values()) {
      // One value without a type makes the column text.
      boolean isTyped =
          directories.size() > 1
              && directories.stream().allMatch(directory -> parseValue(directory) != null);
      Map<String, String> directoriesByValue = new HashMap<>();
      for (String directory : directories) {
        String first = directories.getFirst();
        if (!getColumnName(directory).equals(getColumnName(first))) {
          throw InputErrors.createInvalidInput(
              directory,
              "the partition column's name differs only in case from that in %s; rename the directories, or pass --no-partition-columns"
                  .formatted(first));
        }
        String value = isTyped || isNull(directory) ? parseValue(directory) : null;
        String other = value == null ? null : directoriesByValue.putIfAbsent(value, directory);
        if (other != null
            && (selectedDirectories.contains(directory) || selectedDirectories.contains(other))) {
          throw InputErrors.createInvalidInput(
              directory,
              "this partition directory and %s may be two spellings of one value; merge them, or pass --partition-columns %s to compare the values as text"
                  .formatted(
                      other,
                      String.join(
                          ",",
                          PartitionDirectories.detectNames(
                              selection.patterns(), unfilteredPaths))));
        }
      }
    }
  }

  private static Set<String> listDirectories(Collection<String> paths) {
    return paths.stream()
        .flatMap(path -> PartitionDirectories.parsePartition(path).stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static String getColumnName(String directory) {
    return directory.substring(0, directory.indexOf('='));
  }

  private static String getText(String directory) {
    return directory.substring(directory.indexOf('=') + 1);
  }

  private static boolean isNull(String directory) {
    return NULL_TEXT.matcher(getText(directory)).matches();
  }

  /** Returns one text for all spellings of a NULL, number, boolean or time, and otherwise null. */
  private static @Nullable String parseValue(String directory) {
    String text = getText(directory).strip();
    if (isNull(directory)) {
      return NULL_KEY;
    }
    if (NUMBER.matcher(text).matches()) {
      return new BigDecimal(text).stripTrailingZeros().toString();
    }
    if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
      return text.toLowerCase(Locale.ROOT);
    }
    if (text.isEmpty()) {
      return text;
    }
    if (!Character.isDigit(text.charAt(0))) {
      return null;
    }
    try {
      TemporalAccessor time =
          Times.FORMAT.parseBest(text, OffsetDateTime::from, LocalDateTime::from);
      return (time instanceof OffsetDateTime zoned ? zoned.toInstant() : time).toString();
    } catch (DateTimeException _) {
      return null;
    }
  }
}
