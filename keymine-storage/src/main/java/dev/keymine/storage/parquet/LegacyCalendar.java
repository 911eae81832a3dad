package dev.keymine.storage.parquet;

import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import dev.keymine.storage.spi.DataType;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * The calendar in which Hive, Spark 2, and later versions in their legacy mode, store dates and
 * timestamps: Julian before 1582, and with the offsets of {@link TimeZone}, which has none from
 * before 1900. Rebasing keeps a value's local date and time in {@code zoneId}, as Spark does on
 * read.
 */
record LegacyCalendar(String zoneId) {
  /** The Julian 0001-01-01T00:00, before which Spark has no {@link LegacyOffsets}. */
  private static final long FIRST_COMMON_ERA_SECOND = -62_135_769_600L;

  /** 1900-01-01T00:00Z, from which Spark rebases no value. */
  private static final long FIRST_MODERN_SECOND = -2_208_988_800L;

  private static final String KEY_PREFIX = "org.apache.spark.";

  /** Returns null unless a file's key-value {@code metadata} says that {@code column} uses it. */
  static @Nullable LegacyCalendar findCalendar(
      Map<String, String> metadata, ColumnSchema column, DataType type) {
    String version = metadata.get(KEY_PREFIX + "version");
    boolean int96 = column.type() == PhysicalType.INT96;
    if (version == null) {
      return findHiveCalendar(metadata, int96, type);
    }
    boolean legacy =
        version.matches(int96 ? "([0-2]|3\\.0)\\..*" : "[0-2]\\..*")
            || metadata.containsKey(KEY_PREFIX + (int96 ? "legacyINT96" : "legacyDateTime"));
    if (!legacy) {
      return null;
    }
    return switch (type.kind()) {
      case DATE -> new LegacyCalendar("UTC");
      case TIMESTAMP_UTC, WIDE_TIMESTAMP_UTC ->
          new LegacyCalendar(metadata.getOrDefault(KEY_PREFIX + "timeZone", "UTC"));
      default -> null;
    };
  }

  /**
   * Only Hive writes {@code writer.date.proleptic}. Its value applies to dates: an INT96 always has
   * a Julian day, and an INT64 timestamp never.
   */
  private static @Nullable LegacyCalendar findHiveCalendar(
      Map<String, String> metadata, boolean int96, DataType type) {
    String proleptic = metadata.get("writer.date.proleptic");
    if (proleptic == null) {
      return null;
    }
    if (int96) {
      return new LegacyCalendar(
          Boolean.parseBoolean(metadata.get("writer.zone.conversion.legacy"))
              ? metadata.getOrDefault("writer.time.zone", "UTC")
              : "UTC");
    }
    return type.kind() == DataType.Kind.DATE && !Boolean.parseBoolean(proleptic)
        ? new LegacyCalendar("UTC")
        : null;
  }

  /** Returns the seconds that rebasing adds to the stored {@code epochSecond}. */
  long computeShiftSeconds(long epochSecond) {
    if (epochSecond >= FIRST_MODERN_SECOND) {
      return 0;
    }
    LegacyOffsets offsets = LegacyOffsets.findOffsets(zoneId);
    if (offsets == null || epochSecond + offsets.offsetSeconds() < FIRST_COMMON_ERA_SECOND) {
      return computeShiftInZone(epochSecond, ZoneId.of(zoneId, ZoneId.SHORT_IDS));
    }
    return computeShiftInZone(epochSecond + offsets.offsetSeconds(), ZoneOffset.UTC)
        + offsets.getShiftSeconds(epochSecond);
  }

  @SuppressWarnings("JavaUtilDate")
  private static long computeShiftInZone(long epochSecond, ZoneId zone) {
    Calendar stored = new GregorianCalendar(TimeZone.getTimeZone(zone), Locale.ROOT);
    stored.setTimeInMillis(Math.multiplyExact(epochSecond, 1000));
    // A Julian February 29 that the Gregorian calendar lacks becomes March 1.
    return LocalDate.of(stored.get(Calendar.YEAR), stored.get(Calendar.MONTH) + 1, 1)
            .with(ChronoField.ERA, stored.get(Calendar.ERA))
            .plusDays(stored.get(Calendar.DAY_OF_MONTH) - 1L)
            .atTime(
                stored.get(Calendar.HOUR_OF_DAY),
                stored.get(Calendar.MINUTE),
                stored.get(Calendar.SECOND))
            .atZone(zone)
            .toEpochSecond()
        - epochSecond;
  }
}
