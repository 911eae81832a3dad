package dev.keymine.storage.delta;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.lake.PartitionFilter;
import dev.keymine.storage.lake.TablePaths;
import dev.keymine.storage.spi.DeleteFile;
import dev.keymine.storage.spi.FileListing;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSource;
import io.delta.kernel.Snapshot;
import io.delta.kernel.SnapshotBuilder;
import io.delta.kernel.TableManager;
import io.delta.kernel.data.Row;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.exceptions.KernelException;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.ScanImpl;
import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.actions.DeletionVectorDescriptor;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * A Delta Lake table. Delta Kernel replays its log, and refuses the reader features that it lacks.
 */
public final class DeltaTable implements TableSource {
  /** Held strongly, because the level is lost if the logger is collected. */
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("io.delta");

  static {
    LIBRARY_LOGGER.setLevel(Level.SEVERE);
  }

  /**
   * What Kernel is told the table's path is, since it would misread some characters of the real
   * one.
   */
  private static final String KERNEL_LOCATION = "table://delta/root";

  private final TablePaths paths;
  private final boolean besideIceberg;

  /** A data file of the version. {@code rowCount} excludes deleted rows, and is null if unknown. */
  private record AddedFile(
      String location,
      long sizeBytes,
      @Nullable Long rowCount,
      List<ShardFile.Constant> constants,
      @Nullable DeletionVectorDescriptor vector) {}

  /** {@code besideIceberg} if the user may also mean an Iceberg table in {@code directory}. */
  public DeltaTable(FileStore store, String directory, boolean besideIceberg) {
    this.besideIceberg = besideIceberg;
    paths = new TablePaths(store, directory, KERNEL_LOCATION);
  }

  @Override
  public Plan planTable(TableOptions options) {
    try {
      Engine engine = new KernelEngine(new KernelFileIo(paths));
      LogDirectory log = new LogDirectory(paths);
      LogDirectory.RecordedVersion recorded =
          options.version() == null ? log.readRecordedVersion() : null;
      SnapshotBuilder builder = TableManager.loadSnapshot(KERNEL_LOCATION);
      Snapshot snapshot =
          (options.version() == null ? builder : builder.atVersion(options.version()))
              .build(engine);
      // UniForm derives its Iceberg metadata from the log.
      if (besideIceberg
          && !snapshot
              .getTableProperties()
              .getOrDefault("delta.universalFormat.enabledFormats", "")
              .contains("iceberg")) {
        throw InputErrors.createInvalidInput(
            paths.directory(),
            "it has both a Delta log and Iceberg metadata, and either may be stale; pass its _delta_log directory, or the Iceberg table's iceberg:// name or metadata file");
      }
      if (recorded != null) {
        log.checkRecordedVersion(recorded, snapshot.getVersion());
        log.checkBackfilled(snapshot.getVersion());
      }
      DeltaColumns columns = new DeltaColumns(snapshot);
      PartitionValues partitionValues = new PartitionValues(options.partitionTimeZone());
      List<AddedFile> files =
          listFiles(engine, snapshot, columns.listColumns(), partitionValues, options);
      return new Plan(
          Kind.DELTA,
          snapshot.getVersion(),
          paths.resolveLocation(snapshot.getLogSegment().getDeltaFileAtEndVersion().getPath()),
          partitionValues.applyTypes(columns.createSchema()),
          describeFiles(files, options),
          collectRowCounts(files),
          FileListing.EMPTY);
    } catch (RuntimeException | IOException e) {
      throw paths.describeFailure("Delta", e);
    }
  }

  @Override
  public @Nullable String findCurrentMetadata() {
    return new LogDirectory(paths).findLastCommit();
  }

  private Map<String, Long> collectRowCounts(List<AddedFile> files) {
    Map<String, Long> rowCounts = new HashMap<>();
    for (AddedFile file : files) {
      if (file.rowCount() != null) {
        rowCounts.merge(paths.resolveLocation(file.location()), file.rowCount(), Long::sum);
      }
    }
    return rowCounts;
  }

  private List<AddedFile> listFiles(
      Engine engine,
      Snapshot snapshot,
      List<TableColumn> columns,
      PartitionValues partitionValues,
      TableOptions options)
      throws IOException {
    PartitionFilter filter = new PartitionFilter(options);
    List<TableColumn> partitionColumns = new ArrayList<>();
    for (String name : snapshot.getPartitionColumnNames()) {
      partitionColumns.add(
          columns.stream()
              .filter(column -> column.name().equalsIgnoreCase(name) && getPath(column).size() == 1)
              .findFirst()
              .orElseThrow(() ->
                  new IOException("the partition column '" + name + "' is not in the schema")));
    }
    List<AddedFile> files = new ArrayList<>();
    Set<String> locations = new HashSet<>();
    long tableBytes = 0;
    long deletedRowCount = 0;
    try (CloseableIterator<Row> rows =
        Utils.intoRows(
            ((ScanImpl) snapshot.getScanBuilder().build())
                .getScanFiles(engine, /* includeStats= */ true))) {
      while (rows.hasNext()) {
        Row row = rows.next();
        Map<String, String> recordedValues = InternalScanFileUtils.getPartitionValues(row);
        Map<String, PartitionFilter.Value> values = new HashMap<>();
        List<ShardFile.Constant> constants = new ArrayList<>();
        for (TableColumn column : partitionColumns) {
          String text = partitionValues.findText(recordedValues, column);
          values.put(
              column.name(), PartitionFilter.Value.ofColumn(partitionValues.getType(column), text));
          constants.add(
              new ShardFile.Constant(Objects.requireNonNull(column.field()).formatKey(), text));
        }
        String location = InternalScanFileUtils.getAddFileStatus(row).getPath();
        if (!locations.add(location)) {
          throw new IOException(
              "the log adds "
                  + location
                  + " twice, with different deletion vectors; a commit is truncated");
        }
        AddFile action = new AddFile(row.getStruct(InternalScanFileUtils.ADD_FILE_ORDINAL));
        DeletionVectorDescriptor vector =
            InternalScanFileUtils.getDeletionVectorDescriptorFromRow(row);
        long cardinality = vector == null ? 0 : vector.getCardinality();
        tableBytes += action.getSize();
        deletedRowCount += cardinality;
        if (filter.acceptsFile(
            paths.directory(), name -> values.get(requireNoCollation(name, partitionColumns)))) {
          Long rowCount = findRecordCount(action);
          files.add(
              new AddedFile(
                  location,
                  action.getSize(),
                  rowCount == null ? null : rowCount - cardinality,
                  constants,
                  vector));
        }
      }
    }
    new LogDirectory(paths)
        .checkTotals(
            snapshot.getVersion(),
            new TreeMap<>(
                Map.of(
                    "numFiles",
                    (long) locations.size(),
                    "tableSizeBytes",
                    tableBytes,
                    "numDeletedRecordsOpt",
                    deletedRowCount)));
    return files;
  }

  /** Returns {@code name}, unless {@code --where} would compare its column's bytes wrongly. */
  private static String requireNoCollation(String name, List<TableColumn> partitionColumns) {
    for (TableColumn column : partitionColumns) {
      if (column.hasCollation() && column.name().equals(name)) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "--where cannot compare '%s': %s; select by other columns"
                .formatted(name, column.unsupportedReason()));
      }
    }
    return name;
  }

  /**
   * Statistics are optional, and some writers put values such as NaN into them that are not JSON.
   */
  private static @Nullable Long findRecordCount(AddFile action) {
    try {
      return action.getNumRecords().orElse(null);
    } catch (KernelException e) {
      return null;
    }
  }

  private static List<String> getPath(TableColumn column) {
    return Objects.requireNonNull(column.field()).paths().getFirst();
  }

  private List<ShardFile> describeFiles(List<AddedFile> files, TableOptions options) {
    List<String> locations = new ArrayList<>();
    for (AddedFile file : files) {
      locations.add(file.location());
      if (file.vector() != null && file.vector().isOnDisk()) {
        locations.add(file.vector().getAbsolutePath(KERNEL_LOCATION));
      }
    }
    Map<String, FileReference> references = paths.findFiles(locations);
    for (AddedFile file : files) {
      TablePaths.checkSize(
          Objects.requireNonNull(references.get(file.location())), file.sizeBytes());
    }
    return files.stream()
        .map(file ->
            new ShardFile(
                Objects.requireNonNull(references.get(file.location())),
                0,
                Long.MAX_VALUE,
                file.constants(),
                file.vector() == null
                    ? List.of()
                    : List.of(describeVector(file.vector(), references)),
                options.s3Endpoint()))
        .sorted(Comparator.comparing(ShardFile::getPath))
        .toList();
  }

  private static DeleteFile describeVector(
      DeletionVectorDescriptor vector, Map<String, FileReference> references) {
    return vector.isInline()
        ? new DeleteFile(
            DeleteFile.Kind.INLINE_VECTOR,
            null,
            0,
            Base64.getEncoder().encodeToString(vector.inlineData()),
            List.of())
        : new DeleteFile(
            DeleteFile.Kind.VECTOR,
            references.get(vector.getAbsolutePath(KERNEL_LOCATION)),
            vector.getOffset().orElse(0),
            "",
            List.of());
  }
}
