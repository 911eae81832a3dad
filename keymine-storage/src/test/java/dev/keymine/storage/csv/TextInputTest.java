package dev.keymine.storage.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compressed files, files of other formats, and files that change. */
class TextInputTest {
  private static final List<List<String>> ROWS = List.of(List.of("1", "2"), List.of("3", "4"));

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"gz", "deflate", "zstd", "bzip2", "xz"})
  void readsConcatenatedStreamsAndRefusesEveryTruncation(String format) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int firstStreamBytes = 0;
    for (String text : List.of("a,b\n1,2\n", "3,4\n")) {
      firstStreamBytes = bytes.size();
      try (OutputStream output =
          new CompressorStreamFactory().createCompressorOutputStream(format, bytes)) {
        output.write(text.getBytes(StandardCharsets.UTF_8));
      }
    }
    checkWholeAndTruncated(bytes.toByteArray(), firstStreamBytes + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 6, 9})
  void readsZlibOfEveryLevel(int level) throws IOException {
    for (int rowCount : new int[] {1, 100_000}) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      try (Deflater deflater = new Deflater(level);
          OutputStream output = new DeflaterOutputStream(bytes, deflater)) {
        output.write("a,b\n".getBytes(StandardCharsets.UTF_8));
        for (int i = 0; i < rowCount; i++) {
          output.write((i + ",x\n").getBytes(StandardCharsets.UTF_8));
        }
      }
      Path file = writeFile(bytes.toByteArray());
      assertThat(TestTables.readRows(file, TestTables.inferSchema(file))).hasSize(rowCount);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"x^2,y\n1,2\n", "x\001y\n1\0012\n", "x^2,größe\n1,2\n"})
  void readsTextThatStartsLikeZlib(String text) throws IOException {
    Path file = writeFile(text.getBytes(StandardCharsets.UTF_8));
    assertThat(TestTables.readRows(file, TestTables.inferSchema(file)))
        .containsExactly(List.of("1", "2"));
  }

  @Test
  void readsZipWithOneFileAndRefusesOthers() throws IOException {
    checkWholeAndTruncated(createZip("t/", "__MACOSX/t/._a.csv", "t/a.csv", "t/.DS_Store"), 4);
    assertThatThrownBy(() -> TestTables.inferSchema(writeFile(createZip("a.csv", "b.csv"))))
        .hasMessageContaining("has 2 files");
    assertThatThrownBy(() -> TestTables.inferSchema(writeFile(createZip("[Content_Types].xml"))))
        .hasMessageContaining("workbook");
  }

  @Test
  void refusesOrcButNotCsvThatStartsLikeIt() throws IOException {
    Path orc =
        writeFile("ORC\n\006data\202\364\003\003ORC\027".getBytes(StandardCharsets.ISO_8859_1));
    assertThatThrownBy(() -> TestTables.inferSchema(orc)).hasMessageContaining("the file is ORC");
    Path csv = writeFile("ORC\nelf\nhalf-ORC\n".getBytes(StandardCharsets.UTF_8));
    assertThat(TestTables.listNames(TestTables.inferSchema(csv))).containsExactly("ORC");
  }

  @Test
  void keepsFewFieldsOfLongLineOfDelimiters() throws IOException {
    int delimiterCount = 15 << 20;
    byte[] text = (",".repeat(delimiterCount) + "\n").getBytes(StandardCharsets.UTF_8);
    RecordScanner scanner =
        new RecordScanner(
            new CsvChunker.Chunk(text, text.length), new CsvSyntax((byte) ',', true, false));
    assertThat(scanner.readRecord()).hasSize(TableSchema.MAX_COLUMN_COUNT + 1);
    assertThatThrownBy(() -> TestTables.inferSchema(writeFile(text)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
        .hasMessageContaining((delimiterCount + 1) + " columns");
  }

  @ParameterizedTest
  @ValueSource(strings = {"truncate", "truncate within a row", "overwrite", "append"})
  void refusesFileThatChangesWhileItIsRead(String change) throws IOException {
    Path file = writeFile(("a,b\n" + "1,2\n".repeat(100_000)).getBytes(StandardCharsets.UTF_8));
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    try (ShardReader reader =
            ShardReaders.open(file, TestTables.inferSchema(file), new SplitSizing(1, 4096));
        RandomAccessFile writer = new RandomAccessFile(file.toFile(), "rw")) {
      reader.readSplit().parse(_ -> {});
      switch (change) {
        case "truncate" -> writer.setLength(200_000);
        case "truncate within a row" -> writer.setLength(200_001);
        default -> {
          writer.seek(change.equals("append") ? writer.length() : 4);
          writer.writeBytes("3,4\n");
        }
      }
      assertThatThrownBy(() -> parseAll(reader))
          .hasFieldOrPropertyWithValue("code", ErrorCode.SHARD_UNAVAILABLE)
          .hasMessageContaining("changed while it was read");
    }
  }

  private void checkWholeAndTruncated(byte[] bytes, int minLength) throws IOException {
    Path file = writeFile(bytes);
    TableSchema schema = TestTables.inferSchema(file);
    assertThat(TestTables.readRows(file, schema)).isEqualTo(ROWS);
    try (ShardReader reader = ShardReaders.open(file, schema)) {
      parseAll(reader);
      assertThat(reader.getSizeBytes()).isEqualTo(bytes.length);
    }
    for (int length = minLength; length < bytes.length; length++) {
      writeFile(Arrays.copyOf(bytes, length));
      assertThatThrownBy(() -> TestTables.readRows(file, schema), "length=%d", length)
          .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
          .hasMessageContaining("truncated or corrupt")
          .hasMessageNotContaining("Exception");
    }
  }

  private static void parseAll(ShardReader reader) {
    for (ShardReader.Split split; (split = reader.readSplit()) != null; ) {
      split.parse(_ -> {});
    }
  }

  private static byte[] createZip(String... names) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream output = new ZipOutputStream(bytes)) {
      for (String name : names) {
        output.putNextEntry(new ZipEntry(name));
        output.write(
            (name.endsWith("/a.csv") ? "a,b\n1,2\n3,4\n" : "").getBytes(StandardCharsets.UTF_8));
      }
    }
    return bytes.toByteArray();
  }

  private Path writeFile(byte[] bytes) throws IOException {
    return Files.write(directory.resolve("table"), bytes);
  }
}
