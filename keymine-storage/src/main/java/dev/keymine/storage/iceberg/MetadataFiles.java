package dev.keymine.storage.iceberg;

import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.FileStore;
import dev.keymine.storage.spi.InputErrors;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/** Finds an Iceberg table's current metadata file without its catalog. */
record MetadataFiles(FileStore store, String tableDirectory) {
  /** {@code v3.metadata.json} of a table in a file system, or {@code 00003-UUID.metadata.json}. */
  private static final Pattern NAME = Pattern.compile("v?(\\d{1,18})[-.].*metadata\\.json(\\.gz)?");

  /**
   * Returns the file with the highest number. A catalog also leaves such files when a commit fails,
   * or when a table is dropped and created again; the evidence of either is a refusal.
   */
  FileReference findCurrentFile() {
    List<FileStore.Entry> entries =
        store.listDirectory(tableDirectory + "/metadata", "").stream()
            .filter(entry -> parseNumber(entry) >= 0)
            .sorted(Comparator.comparingLong(MetadataFiles::parseNumber).reversed())
            .toList();
    if (entries.isEmpty()) {
      throw createAmbiguityError("no metadata file has a version number");
    }
    FileStore.Entry highest = entries.getFirst();
    if (entries.size() > 1 && parseNumber(entries.get(1)) == parseNumber(highest)) {
      throw createAmbiguityError(
          highest.name() + " and " + entries.get(1).name() + " have the same version");
    }
    FileStore.Entry newest =
        Collections.max(entries, Comparator.comparingLong(FileStore.Entry::modifiedMillis));
    if (!newest.equals(highest)
        && !Objects.equals(
            readMetadata(newest.file()).uuid(), readMetadata(highest.file()).uuid())) {
      throw createAmbiguityError(
          highest.name() + " and " + newest.name() + " belong to different tables");
    }
    return highest.file();
  }

  TableMetadata readMetadata(FileReference file) {
    return TableMetadataParser.read(
        new IcebergFileIo.IcebergFile(store.openFile(file), file.path()));
  }

  private static long parseNumber(FileStore.Entry entry) {
    Matcher matcher = NAME.matcher(entry.name());
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : -1;
  }

  private KeymineException createAmbiguityError(String cause) {
    return InputErrors.createInvalidInput(
        tableDirectory,
        cause + "; pass the path of the metadata file that the table's catalog names");
  }
}
