package dev.keymine.storage.expression;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The zone that follows a time.
 *
 * @param name such as CET or Europe/Oslo, whose offset is unknown, or empty
 * @param isCertain false if there is no zone, or if the offset may be the end of a range
 */
record ZoneSuffix(int offsetSeconds, String name, boolean isCertain) {
  static final ZoneSuffix NONE = new ZoneSuffix(0, "", /* isCertain= */ false);
  static final ZoneSuffix UTC = new ZoneSuffix(0, "", /* isCertain= */ true);

  /** Go writes an abbreviation after the offset, and Java a region in brackets. */
  private static final Pattern FORMAT =
      Pattern.compile(
          " ?(?:(?i:Z|UTC|GMT)|(?i:UTC|GMT)?(?<sign>[+-])(?<hour>0\\d|1[0-4]|(?<=[CT].)\\d)"
              + "(?::?(?<minute>00|30|45))?|(?<name>[A-Z]{1,4}T|MSK|[A-Z][a-z]+/[\\w/]+))"
              + "(?:(?<=\\d) [A-Z]{3,5}|\\[[\\w/+-]+])?");

  /**
   * Returns {@link #NONE} for an empty {@code suffix}, and null for other text that is no zone.
   *
   * @param mayBeRange whether a hyphen after the time may start a range or a sequence number
   */
  static @Nullable ZoneSuffix parseText(String suffix, boolean mayBeRange) {
    if (suffix.isEmpty()) {
      return NONE;
    }
    Matcher fields = FORMAT.matcher(suffix);
    if (!fields.matches()) {
      return null;
    }
    int offsetSeconds =
        Integer.parseInt(Objects.requireNonNullElse(fields.group("hour"), "0")) * 3600
            + Integer.parseInt(Objects.requireNonNullElse(fields.group("minute"), "0")) * 60;
    return new ZoneSuffix(
        "-".equals(fields.group("sign")) ? -offsetSeconds : offsetSeconds,
        Objects.requireNonNullElse(fields.group("name"), ""),
        !(mayBeRange && suffix.startsWith("-")));
  }

  /**
   * Returns this offset minus that of {@code other} in seconds, or null if it is unknown. A time
   * without a zone is in UTC beside an offset, and in the same zone beside a name.
   */
  @Nullable Integer subtractOffset(ZoneSuffix other) {
    if (!isCertain && !other.isCertain) {
      return 0;
    }
    return name.equals(other.name) || equals(NONE) || other.equals(NONE)
        ? offsetSeconds - other.offsetSeconds
        : null;
  }
}
