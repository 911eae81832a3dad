package dev.keymine.storage.iceberg;

import dev.keymine.common.Futures;
import dev.keymine.storage.lake.TablePaths;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/**
 * Selects a metadata file in an Iceberg table's directory. Names and times do not tell which is
 * current: failed commits, dropped tables and former catalogs leave files too.
 */
record MetadataFiles(FileStore store, String tableDirectory) {
  /** A Hadoop table commits by creating the next such file. Catalogs use other names. */
  private static final Pattern HADOOP_NAME =
      Pattern.compile("v(\\d{1,18})(\\.gz)?\\.metadata\\.json(\\.gz)?");

  private static final int MAX_HINT_BYTES = 64;

  /** Limits the files that are read only to word an error. */
  private static final int MAX_CANDIDATE_COUNT = 128;

  private static final int MAX_CONCURRENT_READS = 8;

  /** Returns the current file of a Hadoop table, or throws if its hint is invalid or outdated. */
  FileReference selectHintedFile() {
    List<FileStore.Entry> entries = listNewestFirst(tableDirectory + "/metadata");
    FileReference hinted = findHintedFile(entries);
    if (hinted == null) {
      throw InputErrors.createInvalidInput(
          tableDirectory + TablePaths.ICEBERG_VERSION_HINT,
          "the hint is invalid, a version is missing, or a catalog has written to its directory; pass iceberg://CATALOG/NAMESPACE/TABLE, or the path of the metadata file that is current");
    }
    checkNotRelocated(hinted);
    return hinted;
  }

  /**
   * Returns a file that has {@code snapshotId}: a snapshot has the same rows in every file.
   * Otherwise throws {@code INVALID_INPUT}, since a catalog that has taken over a Hadoop table can
   * commit without a change to this directory.
   */
  FileReference selectFile(@Nullable Long snapshotId) {
    List<FileStore.Entry> entries = listNewestFirst(tableDirectory + "/metadata");
    FileReference hinted = findHintedFile(entries);
    if (hinted != null && snapshotId != null) {
      return hinted;
    }
    if (hinted != null) {
      checkNotRelocated(hinted);
      throw InputErrors.createInvalidInput(
          tableDirectory,
          "its version hint is stale if a catalog manages this Iceberg table; pass iceberg://CATALOG/NAMESPACE/TABLE, or %s if it is a Hadoop table"
              .formatted(tableDirectory + TablePaths.ICEBERG_VERSION_HINT));
    }
    for (FileStore.Entry entry : entries) {
      if (snapshotId != null && readMetadata(store, entry.file()).snapshot(snapshotId) != null) {
        return entry.file();
      }
    }
    throw InputErrors.createInvalidInput(
        tableDirectory,
        "%s; pass iceberg://CATALOG/NAMESPACE/TABLE, or the path of the metadata file that the catalog names, which is likely %s unless the table sets write.metadata.path"
            .formatted(
                snapshotId == null
                    ? "only the catalog of this Iceberg table knows its current version"
                    : "no file in metadata/ has the snapshot " + snapshotId,
                findLastUpdated(entries).path()));
  }

  /**
   * A catalog in which a Hadoop table was registered commits to its {@code write.metadata.path}.
   */
  private void checkNotRelocated(FileReference hinted) {
    for (String name : store.listSubdirectories(tableDirectory)) {
      // Excludes partition directories, of which an imported table may have thousands.
      if (name.equals("data") || name.equals("metadata") || !name.matches("[\\w-]+")) {
        continue;
      }
      List<FileStore.Entry> entries = listNewestFirst(tableDirectory + "/" + name);
      if (entries.isEmpty()) {
        continue;
      }
      FileReference file = findLastUpdated(entries);
      TableMetadata other = readMetadata(store, file);
      TableMetadata current = readMetadata(store, hinted);
      if (Objects.equals(other.uuid(), current.uuid())
          && other.lastUpdatedMillis() > current.lastUpdatedMillis()) {
        throw InputErrors.createInvalidInput(
            tableDirectory,
            "its version hint is stale, because a catalog has written %s; pass iceberg://CATALOG/NAMESPACE/TABLE, or the path of the metadata file that the catalog names"
                .formatted(file.path()));
      }
    }
  }

  private List<FileStore.Entry> listNewestFirst(String directory) {
    return store.listDirectory(directory, "").stream()
        .filter(entry -> TablePaths.isIcebergMetadata(entry.name()))
        .sorted(
            Comparator.comparingLong(FileStore.Entry::modifiedMillis)
                .thenComparing(FileStore.Entry::name)
                .reversed())
        .toList();
  }

  /** Returns null without a valid hint, or if a catalog or another table has written files too. */
  private @Nullable FileReference findHintedFile(List<FileStore.Entry> entries) {
    Map<Long, FileReference> filesByVersion = new HashMap<>();
    for (FileStore.Entry entry : entries) {
      Matcher name = HADOOP_NAME.matcher(entry.name());
      if (!name.matches()
          || filesByVersion.put(Long.valueOf(name.group(1)), entry.file()) != null) {
        return null;
      }
    }
    long version = readHint();
    FileReference current = filesByVersion.get(version);
    // The hint is written after the commit, so it may lag.
    for (FileReference next; current != null && (next = filesByVersion.get(++version)) != null; ) {
      current =
          Objects.equals(readMetadata(store, current).uuid(), readMetadata(store, next).uuid())
              ? next
              : null;
    }
    // A file beyond a missing version shows that the table has later commits.
    return current == null || Collections.max(filesByVersion.keySet()) > version ? null : current;
  }

  /** Returns -1 unless the hint is a number. */
  private long readHint() {
    FileReference hint = store.findFile(tableDirectory + TablePaths.ICEBERG_VERSION_HINT);
    if (hint == null || hint.sizeBytes() == 0 || hint.sizeBytes() > MAX_HINT_BYTES) {
      return -1;
    }
    String text =
        new String(
                store.openFile(hint).readRange(0, (int) hint.sizeBytes()), StandardCharsets.UTF_8)
            .strip();
    return text.matches("\\d{1,18}") ? Long.parseLong(text) : -1;
  }

  /** Compares the times that the files record, since a copy changes the modification times. */
  private FileReference findLastUpdated(List<FileStore.Entry> entries) {
    List<Long> times =
        Futures.mapConcurrently(
            entries.stream().limit(MAX_CANDIDATE_COUNT).toList(),
            MAX_CONCURRENT_READS,
            entry -> readMetadata(store, entry.file()).lastUpdatedMillis());
    return entries.get(times.indexOf(Collections.max(times))).file();
  }

  static TableMetadata readMetadata(FileStore store, FileReference file) {
    return TableMetadataParser.read(
        new IcebergFileIo.IcebergFile(store.openFile(file), file.path()));
  }
}
