package dev.keymine.storage.csv;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.Storage;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableSchema;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CsvRangesTest {
  private static final int RANGE_BYTES = 100;
  private static final List<String> PLAIN_LINES =
      List.of("7,a,b\n", "8,\"c,d\",\r\n", "9,,\"e\"\"\"\n");

  /** Lines that tempt a division to cut a field, or to change the meaning of an empty row. */
  private static final List<String> HARD_LINES =
      List.of(
          "1,\"x\n2,y,z\n3,y,z\n\",w\n",
          "4,5\" pipe,\"two\nlines\"\n",
          ",,\n",
          ",p,q\n",
          "\n",
          "5,a,b\r,,\n",
          "id,left,right\n");

  @TempDir Path directory;

  @Test
  void rangesHaveExactlyTheRowsOfTheFileUnlessOneIsRefused() throws IOException {
    int dividedCount = 0;
    int refusedCount = 0;
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(seed);
      StringBuilder text =
          new StringBuilder(seed % 2 == 0 ? "\uFEFFid,left,right\r\n" : "id,left,right\n");
      String hardLine = HARD_LINES.get(seed % HARD_LINES.size());
      for (int i = 0; i < 40; i++) {
        text.append(
            random.nextInt(12) == 0
                ? hardLine
                : PLAIN_LINES.get(random.nextInt(PLAIN_LINES.size())));
      }
      Path file = Files.writeString(directory.resolve("t.csv"), text);
      TableSchema schema =
          TestTables.inferSchema(
              Files.writeString(directory.resolve("first.csv"), "id,left,right\n7,a,b\n"));
      List<ShardFile> parts = divideFile(file, schema);
      List<List<String>> rows = new ArrayList<>();
      try {
        for (ShardFile part : parts) {
          rows.addAll(
              TestTables.readRows(
                  ShardReaders.openShard(getStorage(), part, schema, SplitSizing.DEFAULT), schema));
        }
      } catch (KeymineException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_INPUT);
        refusedCount++;
        continue;
      }
      assertThat(rows).as("seed=%d", seed).isEqualTo(TestTables.readRows(file, schema));
      dividedCount += parts.size() > 2 ? 1 : 0;
    }
    assertThat(dividedCount).isGreaterThan(100);
    assertThat(refusedCount).isGreaterThan(20);
  }

  @Test
  void leavesWholeWhatItCannotDivide() throws IOException {
    String rows = "7,a,b\n".repeat(100);
    for (String text :
        List.of(
            "id,\"le\nft\",right\n" + rows,
            "\nid,left,right\n" + rows,
            "id,left,right\r" + rows,
            "id,left,right\n" + rows + ",,\n")) {
      Path file = Files.writeString(directory.resolve("t.csv"), text);
      assertThat(divideFile(file, TestTables.inferSchema(file))).hasSize(1);
    }
    Path compressed = directory.resolve("t.csv.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      output.write(
          IntStream.range(0, 5000)
              .mapToObj(i -> i + ",a\n")
              .collect(Collectors.joining("", "id,left\n", ""))
              .getBytes(StandardCharsets.UTF_8));
    }
    assertThat(divideFile(compressed, TestTables.inferSchema(compressed))).hasSize(1);
  }

  private List<ShardFile> divideFile(Path file, TableSchema schema) {
    ShardFile whole = ShardFile.ofWholeFile(getStorage().getFile(file.toString()), null);
    return ShardReaders.divideFile(getStorage(), whole, schema, RANGE_BYTES);
  }

  private Storage getStorage() {
    return new Storage(DirectoryDataRoot.createUnconfined(), directory, null);
  }
}
