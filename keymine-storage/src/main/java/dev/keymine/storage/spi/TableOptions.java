package dev.keymine.storage.spi;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which files are a table, and how they combine.
 *
 * @param partitionColumns the names of the {@code name=value} directories that become columns, or
 *     null to decide them from the paths
 * @param unionByName whether a column is NULL in the files that lack it, instead of unsupported
 * @param version a Delta version or an Iceberg snapshot id; null for the current one
 * @param where a condition on partition columns
 * @param s3Endpoint the URL of the object store; null for the default of the process that reads
 * @param partitionTimeZone the zone of the Delta timestamp partitions that have no offset; null if
 *     unknown
 * @param columnTypes see {@link TableSchema#columnTypes}
 */
public record TableOptions(
    @Nullable List<String> partitionColumns,
    boolean unionByName,
    @Nullable Long version,
    @Nullable String where,
    @Nullable String s3Endpoint,
    @Nullable String partitionTimeZone,
    Map<String, String> columnTypes) {
  public static final TableOptions DEFAULT = new TableOptions(null, false, null, null, null, null);

  public TableOptions {
    columnTypes = new TreeMap<>(Objects.requireNonNullElse(columnTypes, Map.of()));
    // The URL is stored and shown, so it must have no place for a secret, and is not repeated here.
    if (s3Endpoint != null
        && !s3Endpoint.matches(
            "https?://([a-zA-Z0-9.-]{1,253}|\\[[\\p{XDigit}:.]{2,45}])(:\\d{1,5})?/?")) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "--s3-endpoint must be http://HOST[:PORT] or https://HOST[:PORT], without credentials or a path");
    }
    if (partitionTimeZone != null) {
      try {
        var _ = ZoneId.of(partitionTimeZone);
      } catch (DateTimeException e) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "--partition-time-zone must be a zone such as UTC or Europe/Berlin: "
                + partitionTimeZone,
            e);
      }
    }
  }

  /** Declares no types. */
  public TableOptions(
      @Nullable List<String> partitionColumns,
      boolean unionByName,
      @Nullable Long version,
      @Nullable String where,
      @Nullable String s3Endpoint,
      @Nullable String partitionTimeZone) {
    this(partitionColumns, unionByName, version, where, s3Endpoint, partitionTimeZone, Map.of());
  }

  public TableOptions withPartitionColumns(List<String> names) {
    return new TableOptions(
        names, unionByName, version, where, s3Endpoint, partitionTimeZone, columnTypes);
  }

  public TableOptions withColumnTypes(Map<String, String> types) {
    return new TableOptions(
        partitionColumns, unionByName, version, where, s3Endpoint, partitionTimeZone, types);
  }

  public TableOptions withoutFilter() {
    return new TableOptions(
        partitionColumns, unionByName, version, null, s3Endpoint, partitionTimeZone, columnTypes);
  }
}
