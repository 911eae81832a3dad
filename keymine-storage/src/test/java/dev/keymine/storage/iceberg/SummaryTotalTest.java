package dev.keymine.storage.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.io.CloseableIterable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SummaryTotalTest extends IcebergFixture {
  @Test
  void readsATableWhoseSummaryCountsADeletedDuplicate() throws Exception {
    deleteFileThatWasAddedTwice();
    assertThat(table.currentSnapshot().summary()).containsEntry("total-data-files", "2");
    assertThat(readLines(resolveTable())).containsExactly("2,b");
    appendRows("3 id, 'c' v");
    appendRows("4 id, 'd' v");
    assertThat(readLines(resolveTable())).containsExactlyInAnyOrder("2,b", "3,c", "4,d");
    expireSnapshots(2);
    assertThat(readLines(resolveTable())).hasSize(3);
  }

  @Test
  void readsTheOnlySnapshotWithAnOverstatedTotalFromACorrectedCopy() throws Exception {
    deleteFileThatWasAddedTwice();
    expireSnapshots(1);
    assertThatThrownBy(() -> readLines(resolveTable()))
        .hasMessageContaining("a copy of the metadata file with total-data-files=1");
    Files.writeString(
        directory.resolve("copy.metadata.json"),
        Files.readString(directory.resolve(resolveTable()))
            .replace("\"total-data-files\":\"2\"", "\"total-data-files\":\"1\""));
    assertThat(readLines("copy.metadata.json")).containsExactly("2,b");
  }

  @ParameterizedTest
  @CsvSource({"false,100", "true,100", "false,2", "true,2", "false,1"})
  void refusesAManifestListThatLacksItsLastManifest(boolean hasOverstatedTotal, int retainedCount)
      throws Exception {
    if (hasOverstatedTotal) {
      deleteFileThatWasAddedTwice();
    }
    appendRows("3 id, 'c' v");
    appendRows("4 id, 'd' v");
    expireSnapshots(retainedCount);
    Path list = Path.of(table.currentSnapshot().manifestListLocation());
    try (DataFileStream<GenericRecord> reader =
            new DataFileStream<>(
                new ByteArrayInputStream(Files.readAllBytes(list)), new GenericDatumReader<>());
        DataFileWriter<GenericRecord> writer =
            new DataFileWriter<GenericRecord>(new GenericDatumWriter<>())
                .create(reader.getSchema(), list.toFile())) {
      for (GenericRecord record = reader.next(); reader.hasNext(); record = reader.next()) {
        writer.append(record);
      }
    }
    assertThatThrownBy(() -> readLines(resolveTable()))
        .hasMessageContainingAll(list.getFileName().toString(), "truncated");
  }

  /** Leaves only the row {@code 2,b}. */
  private void deleteFileThatWasAddedTwice() throws Exception {
    DataFile file;
    try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
      file = tasks.iterator().next().file();
    }
    table.newAppend().appendFile(file).commit();
    // Iceberg's library counts the two entries once only if they are in one manifest.
    table.rewriteManifests().clusterBy(_ -> 0).commit();
    appendRows("2 id, 'b' v");
    table.newDelete().deleteFile(file.location()).commit();
  }

  private void expireSnapshots(int retainedCount) {
    table
        .expireSnapshots()
        .expireOlderThan(Long.MAX_VALUE)
        .retainLast(retainedCount)
        .deleteWith(_ -> {})
        .commit();
  }
}
