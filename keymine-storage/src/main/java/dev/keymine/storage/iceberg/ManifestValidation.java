package dev.keymine.storage.iceberg;

import dev.keymine.common.Futures;
import dev.keymine.storage.lake.SeekableStream;
import dev.keymine.storage.lake.TablePaths;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.InputErrors;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a snapshot whose manifest list or manifests are truncated or corrupt. Avro's reader takes
 * the end of a file for the end of its records, even inside a block.
 *
 * @param fileIo receives the manifests whose {@link FixedValues} must be converted
 */
record ManifestValidation(
    TablePaths paths, IcebergFileIo fileIo, TableMetadata metadata, Snapshot snapshot) {
  private static final int MAX_CONCURRENT_READS = 8;
  private static final int DELETED_STATUS = 2;

  /** What a codec makes of no bytes. A larger block has records, and its count is corrupt. */
  private static final int MAX_EMPTY_BLOCK_BYTES = 32;

  void checkManifests() {
    if (snapshot.manifestListLocation() != null) {
      var _ =
          countRecords(getFile(snapshot.manifestListLocation()), /* manifest= */ null, _ -> true);
    }
    List<ManifestFile> manifests = snapshot.allManifests(fileIo);
    Futures.runForEach(manifests, MAX_CONCURRENT_READS, this::checkManifest);
    for (ManifestContent content : ManifestContent.values()) {
      new SummaryTotal(paths, fileIo, metadata, content).checkSnapshot(snapshot);
    }
  }

  /** A tool that rewrites the paths of a copied table changes the length, but not the entries. */
  private void checkManifest(ManifestFile manifest) {
    FileReference file = getFile(manifest.path());
    // Format version 1 may name manifests without their lengths.
    boolean isListed = snapshot.manifestListLocation() != null;
    if (isListed && !hasCounts(manifest)) {
      TablePaths.checkSize(file, manifest.length());
    }
    long liveCount = countRecords(file, manifest, ManifestValidation::isLiveEntry);
    if (isListed && hasCounts(manifest) && liveCount < countLiveFiles(manifest)) {
      TablePaths.checkSize(file, manifest.length());
      throw InputErrors.createInvalidInput(
          file.path(),
          "the manifest is corrupt: it has %d live files, but the manifest list records %d"
              .formatted(liveCount, countLiveFiles(manifest)));
    }
  }

  static boolean isLiveEntry(GenericRecord entry) {
    return !Objects.equals(entry.get("status"), DELETED_STATUS);
  }

  /** The counts are optional in format version 1. */
  static boolean hasCounts(ManifestFile manifest) {
    return manifest.addedFilesCount() != null
        && manifest.existingFilesCount() != null
        && manifest.deletedFilesCount() != null;
  }

  static long countLiveFiles(ManifestFile manifest) {
    return (long) manifest.addedFilesCount() + manifest.existingFilesCount();
  }

  /** Throws {@code INVALID_INPUT} unless the last block of the Avro file is complete. */
  private long countRecords(
      FileReference file, @Nullable ManifestFile manifest, Predicate<GenericRecord> filter) {
    try (SeekableStream input = new SeekableStream(paths.store().openFile(file))) {
      byte[] content = input.readAllBytes();
      FixedValues.Encoding encoding = FixedValues.detectEncoding(content, manifest);
      try (DataFileReader<GenericRecord> reader = FixedValues.openReader(content, encoding)) {
        long recordCount = 0;
        for (GenericRecord record = null; reader.hasNext(); ) {
          record = reader.next(record);
          recordCount += filter.test(record) ? 1 : 0;
        }
        if (reader.previousSync() != file.sizeBytes()
            && !isEmptyBlock(
                Arrays.copyOfRange(content, (int) reader.previousSync(), content.length))) {
          throw new IOException("it ends inside a block");
        }
        if (encoding == FixedValues.Encoding.STANDARD) {
          fileIo.overrideContent(file.path(), FixedValues.addLengthPrefixes(content));
        }
        return recordCount;
      }
    } catch (FixedValues.AmbiguousEncodingException e) {
      throw InputErrors.createInvalidInput(file.path(), Objects.requireNonNull(e.getMessage()));
    } catch (IOException | AvroRuntimeException e) {
      throw InputErrors.createInvalidInput(
          file.path(),
          "the Avro file is truncated or corrupt: "
              + Objects.requireNonNullElse(e.getMessage(), "it ends early"));
    }
  }

  /** Avro's reader stops at a block without records, which PyIceberg writes into an empty list. */
  private static boolean isEmptyBlock(byte[] bytes) throws IOException {
    BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(bytes, null);
    long recordCount = decoder.readLong();
    long sizeBytes = decoder.readLong();
    return recordCount == 0
        && sizeBytes <= MAX_EMPTY_BLOCK_BYTES
        && decoder.inputStream().available() == sizeBytes + DataFileConstants.SYNC_SIZE;
  }

  private FileReference getFile(String location) {
    return paths.store().getFile(paths.resolveLocation(location));
  }
}
