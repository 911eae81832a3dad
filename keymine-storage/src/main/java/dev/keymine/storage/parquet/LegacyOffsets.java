package dev.keymine.storage.parquet;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Spark's fixed offsets of one time zone before 1900. Its writer has shifted values by these, and
 * not by the JDK's, whose database is revised.
 *
 * @param offsetSeconds the zone's one offset in the legacy calendar
 * @param shiftsBySecond from a stored epoch second on, what rebasing adds besides whole days
 */
record LegacyOffsets(long offsetSeconds, NavigableMap<Long, Long> shiftsBySecond) {
  private static final Map<String, LegacyOffsets> OFFSETS_BY_ZONE = loadOffsets();

  static @Nullable LegacyOffsets findOffsets(String zoneId) {
    return OFFSETS_BY_ZONE.get(zoneId);
  }

  long getShiftSeconds(long epochSecond) {
    return shiftsBySecond.floorEntry(epochSecond).getValue();
  }

  private static Map<String, LegacyOffsets> loadOffsets() {
    Map<String, LegacyOffsets> offsetsByZone = new HashMap<>();
    try (BufferedReader lines =
        new BufferedReader(
            new InputStreamReader(
                Objects.requireNonNull(
                    LegacyOffsets.class.getResourceAsStream("legacy-offsets.txt")),
                StandardCharsets.UTF_8))) {
      for (String line : lines.lines().filter(text -> !text.startsWith("#")).toList()) {
        String[] fields = line.split(" ", -1);
        NavigableMap<Long, Long> shifts =
            new TreeMap<>(Map.of(Long.MIN_VALUE, Long.valueOf(fields[2])));
        for (int i = 3; i < fields.length; i += 2) {
          shifts.put(Long.valueOf(fields[i]), Long.valueOf(fields[i + 1]));
        }
        offsetsByZone.put(fields[0], new LegacyOffsets(Long.parseLong(fields[1]), shifts));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return offsetsByZone;
  }
}
