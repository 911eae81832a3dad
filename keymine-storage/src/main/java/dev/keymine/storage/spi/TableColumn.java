package dev.keymine.storage.spi;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A column of a snapshot.
 *
 * @param name unique within the table
 * @param type the type under which all shards' values are compared
 * @param unsupportedReason why the column cannot be profiled, or null
 * @param field how a Delta or Iceberg table stores the column; null for plain files
 */
public record TableColumn(
    String name,
    DataType type,
    @Nullable String unsupportedReason,
    Origin origin,
    @Nullable StoredField field) {
  private static final String MISSING_PREFIX = "it is missing from ";
  private static final String COLLATION_PREFIX = "it has the collation ";
  private static final String UNSCANNED_REASON = "the snapshot has not scanned it";

  /** Where the values of a column are stored. */
  public enum Origin {
    EVERY_FILE,
    /** The column is NULL in the other files. */
    SOME_FILES,
    /** In the {@code name=value} directory above each file. */
    DIRECTORY
  }

  public TableColumn {
    // Absent from the snapshots that release 0.1.0 stored.
    origin = Objects.requireNonNullElse(origin, Origin.EVERY_FILE);
  }

  public TableColumn(String name, DataType type, @Nullable String unsupportedReason) {
    this(name, type, unsupportedReason, Origin.EVERY_FILE);
  }

  public TableColumn(
      String name, DataType type, @Nullable String unsupportedReason, Origin origin) {
    this(name, type, unsupportedReason, origin, null);
  }

  public static TableColumn ofField(String name, DataType type, StoredField field) {
    return new TableColumn(name, type, null, Origin.EVERY_FILE, field);
  }

  public static TableColumn ofUnsupportedField(String name, String reason, StoredField field) {
    return new TableColumn(name, DataType.NESTED, reason, Origin.EVERY_FILE, field);
  }

  /** Returns this column as one that is not decoded by a scan, and has no codes. */
  public TableColumn markUnscanned() {
    return unsupportedReason != null
        ? this
        : new TableColumn(name, type, UNSCANNED_REASON, origin, field);
  }

  /** Reverses {@link #markUnscanned}. */
  public TableColumn markScanned() {
    return UNSCANNED_REASON.equals(unsupportedReason)
        ? new TableColumn(name, type, null, origin, field)
        : this;
  }

  /** Returns this column as one whose equality is that of {@code collation}, and so unsupported. */
  public TableColumn markCollated(String collation) {
    return new TableColumn(
        name,
        type,
        COLLATION_PREFIX + collation + ", under which different bytes can be equal",
        origin,
        field);
  }

  public boolean hasCollation() {
    return unsupportedReason != null && unsupportedReason.startsWith(COLLATION_PREFIX);
  }

  /** Returns whether a reader returns the values in {@link #type}, if only for a listing. */
  public boolean isReadable() {
    return unsupportedReason == null || hasCollation();
  }

  public TableColumn withType(DataType newType) {
    return new TableColumn(name, newType, unsupportedReason, origin, field);
  }

  /** Returns whether the column is a list, a map or a variant, whose values are never read. */
  public boolean hasNestedValues() {
    return type.kind() == DataType.Kind.NESTED;
  }

  /**
   * Returns this column as one that the file at {@code path} lacks. It is unsupported unless {@code
   * unionByName}.
   */
  public TableColumn markMissing(String path, boolean unionByName) {
    return new TableColumn(
        name,
        type,
        unsupportedReason != null || unionByName
            ? unsupportedReason
            : MISSING_PREFIX + path + "; --union-by-name reads it as NULL there",
        origin == Origin.EVERY_FILE ? Origin.SOME_FILES : origin);
  }

  /** Returns whether the column is unsupported only because some file lacks it. */
  public boolean needsUnionByName() {
    return unsupportedReason != null && unsupportedReason.startsWith(MISSING_PREFIX);
  }

  /** Names an empty column {@code column_N}, from 1, and suffixes repeats with {@code _2}, etc. */
  public static List<String> makeNamesUnique(List<String> fileNames) {
    Set<String> reservedNames = new HashSet<>(fileNames);
    Set<String> names = new LinkedHashSet<>();
    for (String fileName : fileNames) {
      if (fileName.isBlank() || !names.add(fileName)) {
        String stem = fileName.isBlank() ? "column_" + (names.size() + 1) : fileName;
        String name = stem;
        for (int suffix = 2; !reservedNames.add(name); suffix++) {
          name = stem + "_" + suffix;
        }
        names.add(name);
      }
    }
    return List.copyOf(names);
  }
}
