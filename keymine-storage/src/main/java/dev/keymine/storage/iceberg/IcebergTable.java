package dev.keymine.storage.iceberg;

import dev.keymine.storage.lake.TablePaths;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TableSource;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableScan;
import org.jspecify.annotations.Nullable;

/** An Apache Iceberg table. Iceberg's library lists its data files, each with its delete files. */
public final class IcebergTable implements TableSource {
  /** Held strongly, because the level is lost if the logger is collected. */
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("org.apache.iceberg");

  static {
    LIBRARY_LOGGER.setLevel(Level.SEVERE);
  }

  private final FileStore store;
  private final String directory;
  private final @Nullable String metadataPath;

  /** {@code metadataPath} is null to find the current metadata file in {@code directory}. */
  public IcebergTable(FileStore store, String directory, @Nullable String metadataPath) {
    this.store = store;
    this.directory = directory;
    this.metadataPath = metadataPath;
  }

  @Override
  public Plan planTable(TableOptions options) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      MetadataFiles metadataFiles = new MetadataFiles(store, directory);
      FileReference metadataFile =
          metadataPath == null ? metadataFiles.findCurrentFile() : store.getFile(metadataPath);
      TableMetadata metadata = metadataFiles.readMetadata(metadataFile);
      if (metadata.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)) {
        throw new IOException("the table feature 'encryption' is not supported");
      }
      TablePaths paths = new TablePaths(store, directory, metadata.location());
      Table table =
          new BaseTable(new StaticTableOperations(metadata, new IcebergFileIo(paths)), directory);
      TableScan scan = table.newScan().planWith(executor);
      if (options.version() != null) {
        scan = scan.useSnapshot(options.version());
      }
      IcebergColumns columns = new IcebergColumns(metadata);
      return new Plan(
          Kind.ICEBERG,
          scan.snapshot() == null ? null : scan.snapshot().snapshotId(),
          metadataFile.path(),
          TableSchema.ofFields(columns.listColumns(scan.schema())),
          new ScanTranslator(paths, columns, options).describeFiles(scan));
    } catch (RuntimeException | IOException e) {
      throw new TablePaths(store, directory, directory).describeFailure("Iceberg", e);
    }
  }
}
