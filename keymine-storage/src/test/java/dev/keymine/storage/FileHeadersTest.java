package dev.keymine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.storage.file.LocalFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

class FileHeadersTest {
  @TempDir Path directory;

  @Test
  void readsTheHeaderOfACompressedFile() throws IOException {
    Path plain = Files.writeString(directory.resolve("a.csv"), "id,lane\r\n1,x\r\n");
    Path compressed = directory.resolve("_b.txt.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
      output.write("id,lane\n7,y\n".getBytes(UTF_8));
    }

    assertThat(hashHeader(compressed)).isNotEmpty().isEqualTo(hashHeader(plain));
    assertThat(hashHeader(Files.writeString(plain, "id,lane\n\n"))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void readsTheHeadersOfXzAndZipFiles(int rowCount) throws IOException {
    byte[] text =
        IntStream.range(0, rowCount)
            .mapToObj(row -> row + ",x\n")
            .collect(Collectors.joining("", "id,lane\n", ""))
            .getBytes(UTF_8);
    Path xz = directory.resolve("_b.txt.xz");
    try (OutputStream output = new XZOutputStream(Files.newOutputStream(xz), new LZMA2Options(1))) {
      output.write(text);
    }
    Path zip = directory.resolve("_c.zip");
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(zip))) {
      output.putNextEntry(new ZipEntry("export/"));
      output.putNextEntry(new ZipEntry("export/c.txt"));
      output.write(text);
    }

    assertThat(hashHeader(Files.write(directory.resolve("a.csv"), text)))
        .isNotEmpty()
        .isEqualTo(hashHeader(xz))
        .isEqualTo(hashHeader(zip));
    assertThat(hashHeader(Files.write(xz, Arrays.copyOf(Files.readAllBytes(xz), 12)))).isEmpty();
  }

  private static String hashHeader(Path path) {
    return FileHeaders.hashHeader(() -> new LocalFile(path), /* needsRows= */ true);
  }
}
