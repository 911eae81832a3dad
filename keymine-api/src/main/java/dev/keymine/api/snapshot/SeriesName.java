package dev.keymine.api.snapshot;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A snapshot's name, split into the name of its table and the table's version.
 *
 * @param tableName the name without the version; empty if it has nothing else
 * @param version its numbers, the most significant first; empty under {@link Notation#NONE}
 */
public record SeriesName(String tableName, Notation notation, List<Long> version) {
  private static final String YEAR = "((?:19|20)\\d\\d)";
  private static final String DATE =
      "(?:"
          + YEAR
          + "[-_.](0?[1-9]|1[0-2])[-_.](0?[1-9]|[12]\\d|3[01])(?!\\d)"
          + "|(20\\d\\d)(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01]))";

  /** An hour alone needs a T, or no separator: after another one it may be a table's number. */
  private static final String TIME_OF_DAY =
      "(?:(?:T|[-_.@](?=\\d\\d[-_.]?\\d))?([01]\\d|2[0-3])"
          + "(?:[-_.]?([0-5]\\d)(?:[-_.]?([0-5]\\d)(?:\\.(\\d{1,9}))?)?)?Z?)?";

  private static final Pattern DATE_PATTERN = Pattern.compile(DATE);

  /** The last number of a name, with the word or with all the text before it. */
  private static final List<Pattern> FINAL_NUMBER_PATTERNS =
      List.of(
          Pattern.compile("[-_.@]*+[a-zA-Z]*+\\d++(?=\\D*+\\z)"),
          Pattern.compile("\\D++\\d++(?=\\D*+\\z)"));

  /** Versions of different notations have no common order, and belong to different series. */
  public enum Notation {
    TIME(DATE + TIME_OF_DAY),
    WEEK(YEAR + "[-_.]?W([0-5]?\\d)"),
    MONTH(YEAR + "[-_.](0[1-9]|1[0-2])"),
    QUARTER(YEAR + "[-_.]?Q([1-4])"),
    UNIX_TIME("(1[5-9]\\d{8})(\\d{3})?"),
    NUMBER("(?<![a-z])v(\\d{1,18})(?:\\.(\\d{1,18}))?(?:\\.(\\d{1,18}))?"),
    /** No version. A plain number is none, because it may as well tell two tables apart. */
    NONE("(?!)");

    @SuppressWarnings("ImmutableEnumChecker")
    private final Pattern pattern;

    Notation(String version) {
      pattern = Pattern.compile("(?<!\\d)" + version + "(?=\\D*+\\z)", Pattern.CASE_INSENSITIVE);
    }
  }

  /** The version ends with the name's last digit. A name with an earlier date has none. */
  public static SeriesName parseName(String snapshotName) {
    for (Notation notation : Notation.values()) {
      Matcher matcher = notation.pattern.matcher(snapshotName);
      if (matcher.find()) {
        String prefix = snapshotName.substring(0, matcher.start());
        if (DATE_PATTERN.matcher(prefix).find()) {
          break;
        }
        String tableName =
            prefix.replaceFirst("[-_.@]+\\z", "") + snapshotName.substring(matcher.end());
        return new SeriesName(
            tableName.replaceFirst("\\A[-_.@]+", ""), notation, listNumbers(matcher));
      }
    }
    return new SeriesName(snapshotName, Notation.NONE, List.of());
  }

  /**
   * Returns whether the two names differ only in numbers that are no version, and so may be those
   * of one table or of two.
   */
  public boolean isAmbiguousWith(SeriesName other) {
    return notation == Notation.NONE
        && other.notation == Notation.NONE
        && !tableName.equals(other.tableName)
        && tableName.replaceAll("\\d+", "0").equals(other.tableName.replaceAll("\\d+", "0"));
  }

  /**
   * Returns whether this name is one of the series of {@code other} with a further number, as in
   * {@code sales-2027-01-07-2}, which may be a repeated load or another table.
   */
  public boolean extendsSeriesOf(SeriesName other) {
    return notation == Notation.NONE
        && other.notation != Notation.NONE
        && FINAL_NUMBER_PATTERNS.stream()
            .map(pattern -> parseName(pattern.matcher(tableName).replaceFirst("")))
            .anyMatch(other::hasSameSeries);
  }

  public boolean hasSameSeries(SeriesName other) {
    return notation == other.notation && tableName.equals(other.tableName);
  }

  public int compareVersions(SeriesName other) {
    return Arrays.compare(version.toArray(Long[]::new), other.version.toArray(Long[]::new));
  }

  private static List<Long> listNumbers(Matcher matcher) {
    List<Long> numbers = new ArrayList<>();
    for (int group = 1; group <= matcher.groupCount(); group++) {
      if (matcher.group(group) != null) {
        numbers.add(Long.parseLong(matcher.group(group)));
      }
    }
    return List.copyOf(numbers);
  }
}
