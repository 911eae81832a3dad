package dev.keymine.storage.delta;

import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Translates the partition values of a Delta table's files to what {@code ColumnConstant} parses.
 */
final class PartitionValues {
  private static final Pattern LOCAL_TIMESTAMP = Pattern.compile(".*[ T][\\d:.]+");

  private static final Pattern TRAILING_SPACES = Pattern.compile("(?<! ) ++\\z");

  private final @Nullable ZoneId writerZone;

  /** By the field of a timestamp column, the first value that was read. */
  private final Map<StoredField, String> firstTimestamps = new HashMap<>();

  /** See {@link TableOptions#partitionTimeZone}. */
  PartitionValues(@Nullable String timeZone) {
    writerZone = timeZone == null ? null : ZoneId.of(timeZone);
  }

  /** Returns null for NULL, which the protocol also writes as the empty string, for every type. */
  @Nullable String findText(Map<String, String> recordedValues, TableColumn column) {
    List<List<String>> paths = Objects.requireNonNull(column.field()).paths();
    for (Map.Entry<String, String> entry : recordedValues.entrySet()) {
      String text = entry.getValue();
      if (paths.stream().anyMatch(path -> path.getFirst().equalsIgnoreCase(entry.getKey()))
          && text != null
          && !text.isEmpty()) {
        return switch (column.type().kind()) {
          case BINARY -> HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8));
          case TIMESTAMP_UTC -> resolveTimestamp(column, text);
          default ->
              column.field().padded() ? TRAILING_SPACES.matcher(text).replaceFirst("") : text;
        };
      }
    }
    return null;
  }

  /** Returns the type of the values read so far. Timestamps whose zone is unknown are local. */
  DataType getType(TableColumn column) {
    String first = firstTimestamps.get(column.field());
    return first != null && LOCAL_TIMESTAMP.matcher(first).matches()
        ? new DataType(DataType.Kind.TIMESTAMP, 0, column.type().scale())
        : column.type();
  }

  /** Returns {@code schema} with the {@linkplain #getType type} of each column. */
  TableSchema applyTypes(TableSchema schema) {
    return schema.withColumns(
        schema.columns().stream().map(column -> column.withType(getType(column))).toList());
  }

  /**
   * A timestamp without an offset is in the zone of its writer's session, which no file records.
   * Any zone preserves equality among such values, but not with those that have an offset.
   */
  private String resolveTimestamp(TableColumn column, String text) {
    boolean local = LOCAL_TIMESTAMP.matcher(text).matches();
    if (writerZone != null) {
      return local
          ? LocalDateTime.parse(text.replace(' ', 'T')).atZone(writerZone).toInstant().toString()
          : text;
    }
    String first = firstTimestamps.computeIfAbsent(column.field(), _ -> text);
    if (LOCAL_TIMESTAMP.matcher(first).matches() != local) {
      throw new IllegalArgumentException(
          "partition column '%s' has timestamps with and without a time zone, such as '%s' and '%s'; pass the writer's zone with --partition-time-zone"
              .formatted(column.name(), first, text));
    }
    return text;
  }
}
