package dev.keymine.api.snapshot;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A snapshot's name, split into the name of its table and the table's version. It gives the default
 * name of a table in reports and metrics.
 *
 * @param tableName the name without the version; empty if it has nothing else
 * @param version its numbers, the most significant first; empty under {@link Notation#NONE}
 */
public record VersionedName(String tableName, Notation notation, List<Long> version) {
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

  /** Versions of different notations have no common order. */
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
  public static VersionedName parseName(String snapshotName) {
    for (Notation notation : Notation.values()) {
      Matcher matcher = notation.pattern.matcher(snapshotName);
      if (matcher.find()) {
        String prefix = snapshotName.substring(0, matcher.start());
        if (DATE_PATTERN.matcher(prefix).find()) {
          break;
        }
        String tableName =
            prefix.replaceFirst("[-_.@]+\\z", "") + snapshotName.substring(matcher.end());
        return new VersionedName(
            tableName.replaceFirst("\\A[-_.@]+", ""), notation, listNumbers(matcher));
      }
    }
    return new VersionedName(snapshotName, Notation.NONE, List.of());
  }

  public int compareVersions(VersionedName other) {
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
