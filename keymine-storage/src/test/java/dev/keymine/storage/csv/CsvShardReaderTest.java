package dev.keymine.storage.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.csv.stream.TextInput;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.spi.CsvDialect;
import dev.keymine.storage.spi.DataType;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CsvShardReaderTest {
  private static final String[] VALUE_PARTS = {
    "a", "b", "\"", "\"", ",", "\n", "\r", " ", "\t", "é", "¢", "\0", "x".repeat(40)
  };

  @TempDir Path directory;

  @Test
  void readsRandomTablesAtEverySplitSize() throws IOException {
    for (int seed = 0; seed < 3000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int columnCount = random.nextInt(1, 6);
      String lineBreak = List.of("\n", "\r\n", "\r").get(random.nextInt(3));
      List<List<String>> expected = new ArrayList<>();
      StringBuilder text = new StringBuilder();
      for (int rowCount = random.nextInt(30); rowCount > 0; rowCount--) {
        List<String> row = Stream.generate(() -> generateValue(random)).limit(columnCount).toList();
        expected.add(row);
        String line =
            row.stream().map(value -> formatField(value, random)).collect(Collectors.joining(","));
        text.append(line)
            .append(rowCount > 1 || line.isEmpty() || random.nextBoolean() ? lineBreak : "");
        if (columnCount > 1 && random.nextInt(10) == 0) {
          text.append(lineBreak);
        }
      }
      SplitSizing sizing = new SplitSizing(1, random.nextInt(1, 400));
      assertThat(
              TestTables.readRows(
                  writeFile(text.toString()), createSchema(columnCount, ""), sizing))
          .as("seed=%d", seed)
          .isEqualTo(expected);
    }
  }

  @Test
  void outcomeOfArbitraryTextDoesNotDependOnSplitSize() throws IOException {
    for (int seed = 0; seed < 3000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Path file =
          writeFile(
              random
                  .ints(random.nextInt(40), 0, 7)
                  .mapToObj(index -> VALUE_PARTS[index])
                  .collect(Collectors.joining()));
      TableSchema schema = createSchema(random.nextInt(1, 3), "");
      assertThat(readOutcome(file, schema, random.nextInt(1, 16)))
          .as("seed=%d", seed)
          .isEqualTo(readOutcome(file, schema, 1000));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,2,3 | the row has 3 fields, expected 2
          1 | the row has 1 field, expected 2
          1,"open | a quoted field is unclosed
          1,"a"b | a quoted field is unclosed, or has text after its closing quote
          """)
  void reportsPhysicalLineOfFirstError(String malformedLine, String expectedCause)
      throws IOException {
    String valid = "x,\"\"\"\"\"two\r\nlines\"\r\n\r\n";
    Path file =
        writeFile(
            "a,b\r\n" + valid.repeat(5000) + malformedLine + "\r\n" + valid.repeat(5000) + "3\r\n");
    assertThatThrownBy(
            () -> TestTables.readRows(file, TestTables.inferSchema(file), new SplitSizing(4, 4096)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
        .hasMessageStartingWith(file + ": line 15002: " + expectedCause);
  }

  @Test
  void refusesRowAboveLimit() throws IOException {
    String largest = "1," + "x".repeat(TextInput.MAX_RECORD_BYTES - 3) + "\n";
    assertThat(TestTables.readRows(writeFile("0,0\n" + largest), createSchema(2, ""))).hasSize(2);
    Path file = writeFile("0,0\n1" + largest);
    assertThatThrownBy(() -> TestTables.readRows(file, createSchema(2, "")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED)
        .hasMessageContainingAll("line 2", "16 MiB");
  }

  @Test
  void nullTokenReplacesEmptyFieldUnlessQuoted() throws IOException {
    assertThat(TestTables.readRows(writeFile("NA,\"NA\",,\"\",NAN\n"), createSchema(5, "NA")))
        .containsExactly(Arrays.asList(null, "NA", "", "", "NAN"));
  }

  @Test
  void keepsDifferentInvalidUtf8BytesDifferent() throws IOException {
    Path file =
        Files.write(directory.resolve("latin.csv"), "é\nè\n".getBytes(StandardCharsets.ISO_8859_1));
    assertThat(TestTables.readRepresentations(file, createSchema(1, "")))
        .containsExactly(List.of("é"), List.of("è"));
  }

  @Test
  void readsConcatenatedGzipAndRefusesEveryTruncation() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (String member : List.of("1,2\n", "3,4\n")) {
      try (OutputStream output = new GZIPOutputStream(bytes)) {
        output.write(member.getBytes(StandardCharsets.UTF_8));
      }
    }
    Path file = Files.write(directory.resolve("table.gz"), bytes.toByteArray());
    assertThat(TestTables.readRows(file, createSchema(2, "")))
        .containsExactly(List.of("1", "2"), List.of("3", "4"));
    for (int length = bytes.size() / 2 + 1; length < bytes.size(); length++) {
      Files.write(file, Arrays.copyOf(bytes.toByteArray(), length));
      assertThatThrownBy(() -> TestTables.readRows(file, createSchema(2, "")), "length=%d", length)
          .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT);
    }
  }

  @Test
  void splitsSmallFileForAllThreadsAndChecksumsEveryByte() throws IOException {
    Path file = writeFile("\uFEFFtitle\n\na,b\n" + "12345,6789\n".repeat(200_000));
    Checksum expected = new Checksum();
    expected.addBytes(Files.readAllBytes(file), 0, (int) Files.size(file));
    try (ShardReader reader =
        ShardReaders.open(file, TestTables.inferSchema(file), new SplitSizing(8, 8 << 20))) {
      assertThat(Stream.generate(reader::readSplit).takeWhile(Objects::nonNull).count())
          .isBetween(8L, 17L);
      assertThat(reader.getChecksum()).isEqualTo(expected.formatValue());
      assertThat(reader.getSizeBytes()).isEqualTo(Files.size(file));
    }
  }

  private static Object readOutcome(Path file, TableSchema schema, int splitBytes) {
    try {
      return TestTables.readRows(file, schema, new SplitSizing(1, splitBytes));
    } catch (KeymineException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT);
      return e.getMessage();
    }
  }

  private static String generateValue(SplittableRandom random) {
    return random.nextInt(8) == 0
        ? null
        : random
            .ints(random.nextInt(6), 0, VALUE_PARTS.length)
            .mapToObj(index -> VALUE_PARTS[index])
            .collect(Collectors.joining());
  }

  /** Leaves stray quotes unquoted where that is unambiguous. */
  private static String formatField(String value, SplittableRandom random) {
    if (value == null) {
      return "";
    }
    boolean quoted = !value.matches("[^\",\r\n][^,\r\n]*") || random.nextInt(4) == 0;
    return quoted ? '"' + value.replace("\"", "\"\"") + '"' : value;
  }

  private static TableSchema createSchema(int columnCount, String nullValue) {
    return new TableSchema(
        IntStream.range(0, columnCount)
            .mapToObj(i -> new TableColumn("c" + i, DataType.TEXT, null))
            .toList(),
        new CsvDialect(",", false, 0, nullValue));
  }

  private Path writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("table.csv"), text);
  }
}
