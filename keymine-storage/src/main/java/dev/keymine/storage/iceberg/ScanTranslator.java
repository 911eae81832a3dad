package dev.keymine.storage.iceberg;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.lake.PartitionFilter;
import dev.keymine.storage.lake.TablePaths;
import dev.keymine.storage.parquet.RowGroups;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.DeleteFile;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** Turns the tasks of an Iceberg scan into shard files. */
final class ScanTranslator {
  private final TablePaths paths;
  private final IcebergColumns columns;
  private final TableOptions options;
  private final Map<Integer, TableColumn> keyColumnsById = new HashMap<>();
  private final Map<String, Long> rowCounts = new HashMap<>();
  private final Set<String> checkedDeleteLocations = new HashSet<>();
  private Map<String, FileReference> references = Map.of();

  ScanTranslator(TablePaths paths, IcebergColumns columns, TableOptions options) {
    this.paths = paths;
    this.columns = columns;
    this.options = options;
  }

  List<ShardFile> describeFiles(TableScan scan, long maxEqualityDeleteCount) throws IOException {
    long equalityDeleteCount = 0;
    PartitionFilter filter = new PartitionFilter(options);
    List<FileScanTask> tasks = new ArrayList<>();
    List<String> locations = new ArrayList<>();
    try (CloseableIterable<FileScanTask> plannedTasks = scan.planFiles()) {
      for (FileScanTask task : plannedTasks) {
        if (filter.acceptsFile(
            task.file().location(), name -> findPartitionValue(task, scan.schema(), name))) {
          tasks.add(task);
          locations.add(getSupportedLocation(task.file()));
          for (org.apache.iceberg.DeleteFile delete : task.deletes()) {
            locations.add(getSupportedLocation(delete));
            equalityDeleteCount += delete.content() == FileContent.EQUALITY_DELETES ? 1 : 0;
          }
          checkEqualityDeleteCount(equalityDeleteCount, maxEqualityDeleteCount);
        }
      }
    }
    references = paths.findFiles(locations);
    tasks.forEach(this::checkSizes);
    collectRowCounts(tasks);
    return tasks.stream()
        .map(task -> describeFile(task, scan.schema()))
        .sorted(Comparator.comparing(ShardFile::getPath))
        .toList();
  }

  private static void checkEqualityDeleteCount(long count, long maxCount) {
    if (count > maxCount) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The table has more pairs of a data file and an equality delete file that applies to it than the %d that the coordinators' memory holds; compact it, as with rewrite_data_files"
              .formatted(maxCount));
    }
  }

  /** Returns the {@code rowCounts} of the plan, after {@link #describeFiles}. */
  Map<String, Long> getRowCounts() {
    return rowCounts;
  }

  private void checkSizes(FileScanTask task) {
    TablePaths.checkSize(getReference(task.file()), task.file().fileSizeInBytes());
    for (org.apache.iceberg.DeleteFile delete : task.deletes()) {
      FileReference file = getReference(delete);
      // A vector has its own CRC. A tool that rewrites the paths of a copied table changes the size
      // of position deletes, but not their count.
      if (delete.format() != FileFormat.PUFFIN
          && file.sizeBytes() != delete.fileSizeInBytes()
          && checkedDeleteLocations.add(delete.location())
          && (delete.content() == FileContent.EQUALITY_DELETES
              || RowGroups.countRows(paths.store().openFile(file)) != delete.recordCount())) {
        TablePaths.checkSize(file, delete.fileSizeInBytes());
      }
    }
  }

  /** Only a vector records how many rows of one data file it deletes. */
  private void collectRowCounts(List<FileScanTask> tasks) {
    Set<String> uncountedPaths = new HashSet<>();
    for (FileScanTask task : tasks) {
      String path = getReference(task.file()).path();
      rowCounts.merge(path, task.file().recordCount(), Long::sum);
      // Files that were imported without metrics have the count -1.
      if (task.file().recordCount() < 0) {
        uncountedPaths.add(path);
      }
      for (org.apache.iceberg.DeleteFile delete : task.deletes()) {
        rowCounts.merge(path, -delete.recordCount(), Long::sum);
        if (delete.format() != FileFormat.PUFFIN) {
          uncountedPaths.add(path);
        }
      }
    }
    rowCounts.keySet().removeAll(uncountedPaths);
  }

  private FileReference getReference(ContentFile<?> file) {
    return Objects.requireNonNull(references.get(file.location()));
  }

  private static String getSupportedLocation(ContentFile<?> file) throws IOException {
    if (file.format() != FileFormat.PARQUET && file.format() != FileFormat.PUFFIN) {
      throw new IOException(
          "the file format %s is not supported: %s".formatted(file.format(), file.location()));
    }
    return file.location();
  }

  /**
   * An identity partition is named by its column, and another by its field, such as {@code
   * time_day}.
   */
  private static PartitionFilter.@Nullable Value findPartitionValue(
      FileScanTask task, Schema schema, String name) {
    List<PartitionField> fields = task.spec().fields();
    for (int i = 0; i < fields.size(); i++) {
      PartitionField field = fields.get(i);
      Object value = task.partition().get(i, Object.class);
      Type type = findPartitionType(task, schema, i);
      DataType dataType = getDataType(type);
      if (field.transform().isIdentity()) {
        if (name.equals(schema.findColumnName(field.sourceId()))) {
          return PartitionFilter.Value.ofColumn(dataType, IcebergColumns.formatValue(type, value));
        }
      } else if (name.equals(field.name()) && !field.transform().isVoid()) {
        // Periods are counted from 1970, and users know them as in directory names.
        boolean isPeriod =
            Set.of("year", "month", "day", "hour").contains(field.transform().toString());
        return isPeriod && value != null
            ? new PartitionFilter.Value(
                PartitionFilter.Source.PERIOD,
                getDataType(schema.findType(field.sourceId())),
                formatPeriod(field, type, value))
            : PartitionFilter.Value.ofColumn(dataType, IcebergColumns.formatValue(type, value));
      }
    }
    return null;
  }

  /**
   * The spec has the current schema, which may lack a source column of the scan's {@code schema}.
   */
  private static Type findPartitionType(FileScanTask task, Schema schema, int fieldIndex) {
    PartitionField field = task.spec().fields().get(fieldIndex);
    Type sourceType = schema.findType(field.sourceId());
    return sourceType != null && task.spec().schema().findType(field.sourceId()) == null
        ? field.transform().getResultType(sourceType)
        : task.spec().partitionType().fields().get(fieldIndex).type();
  }

  /** The source column of a partition field may have been dropped. */
  private static DataType getDataType(@Nullable Type type) {
    return Objects.requireNonNullElse(
        type == null ? null : IcebergColumns.findType(type), DataType.TEXT);
  }

  @SuppressWarnings("unchecked")
  private static String formatPeriod(PartitionField field, Type type, Object value) {
    return ((Transform<?, Object>) field.transform()).toHumanString(type, value);
  }

  private ShardFile describeFile(FileScanTask task, Schema schema) {
    // Imported files do not store their partition columns.
    List<ShardFile.Constant> constants = new ArrayList<>();
    List<PartitionField> fields = task.spec().fields();
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).transform().isIdentity()) {
        Type type = findPartitionType(task, schema, i);
        constants.add(
            new ShardFile.Constant(
                new StoredField(fields.get(i).sourceId(), List.of(), null).formatKey(),
                IcebergColumns.formatValue(type, task.partition().get(i, Object.class))));
      }
    }
    String location = task.file().location();
    return new ShardFile(
        Objects.requireNonNull(references.get(location)),
        0,
        Long.MAX_VALUE,
        constants,
        task.deletes().stream()
            .sorted(Comparator.comparing(ContentFile::location))
            .map(delete -> describeDelete(delete, location))
            .toList(),
        options.s3Endpoint());
  }

  private DeleteFile describeDelete(org.apache.iceberg.DeleteFile delete, String dataLocation) {
    FileReference file = references.get(delete.location());
    if (delete.content() == FileContent.EQUALITY_DELETES) {
      List<TableColumn> keyColumns =
          delete.equalityFieldIds().stream()
              .sorted()
              .map(id -> keyColumnsById.computeIfAbsent(id, columns::getKeyColumn))
              .toList();
      return new DeleteFile(DeleteFile.Kind.EQUALITY, file, 0, "", keyColumns);
    }
    return delete.format() == FileFormat.PUFFIN
        ? new DeleteFile(DeleteFile.Kind.VECTOR, file, delete.contentOffset(), "", List.of())
        : new DeleteFile(DeleteFile.Kind.POSITIONS, file, 0, dataLocation, List.of());
  }
}
