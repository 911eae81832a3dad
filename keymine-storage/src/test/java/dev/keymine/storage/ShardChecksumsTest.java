package dev.keymine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.storage.file.LocalFile;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardChecksumsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "400000, false", "400000, true"})
  void finishesTheChecksumAfterTheFirstSplit(int rowCount, boolean compressed) throws IOException {
    StringBuilder text = new StringBuilder("id,value\n");
    new SplittableRandom(1).longs(rowCount).forEach(id -> text.append(id).append(",x\n"));
    Path file = directory.resolve("table.csv");
    try (OutputStream output =
        compressed
            ? new GZIPOutputStream(Files.newOutputStream(file))
            : Files.newOutputStream(file)) {
      output.write(text.toString().getBytes(StandardCharsets.UTF_8));
    }

    try (ShardReader reader =
        ShardReaders.open(
            file,
            ShardReaders.inferSchema(file, InputOptions.DEFAULT),
            new SplitSizing(1, 256 << 10))) {
      reader.readSplit().parse(_ -> {});

      assertThat(ShardChecksums.finishChecksum(reader))
          .isEqualTo(ShardChecksums.computeFileChecksum(new LocalFile(file)));
    }
  }
}
