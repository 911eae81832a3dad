package dev.keymine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.file.Zstandard;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads every codec in a process that cannot load a native library from its temporary directory.
 */
class NativeFreeCodecsTest {
  @TempDir Path directory;

  /**
   * Prints whether native Zstandard loaded, and the last value of each file in {@code arguments}.
   */
  public static void main(String[] arguments) {
    System.out.print(Zstandard.NATIVE_LOADED);
    for (String argument : arguments) {
      Path file = Path.of(argument);
      try {
        System.out.print(
            " " + TestTables.readRows(file, TestTables.inferSchema(file)).getLast().getFirst());
      } catch (KeymineException e) {
        System.out.print(" " + e.getCode());
      }
    }
  }

  @Test
  void decodesEveryCodecAndRefusesATruncatedStream() throws IOException, SQLException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-Djava.io.tmpdir=" + Files.createFile(directory.resolve("not-a-directory")),
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName()));
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      for (String codec : List.of("snappy", "zstd", "lz4", "brotli", "gzip")) {
        command.add(directory.resolve(codec).toString());
        statement.execute(
            "COPY (FROM range(5000)) TO '%s' (FORMAT parquet, COMPRESSION %s)"
                .formatted(command.getLast(), codec));
      }
    }
    byte[] frame =
        Zstd.compress(
            IntStream.range(0, 5000)
                .mapToObj(i -> i + "\n")
                .collect(Collectors.joining("", "id\n", ""))
                .getBytes(StandardCharsets.UTF_8));
    command.add(Files.write(directory.resolve("whole.zst"), frame).toString());
    command.add(
        Files.write(directory.resolve("cut.zst"), Arrays.copyOf(frame, frame.length - 1))
            .toString());
    byte[] twoFrames = ByteBuffer.allocate(frame.length + 3).put(frame).put(frame, 0, 3).array();
    command.add(Files.write(directory.resolve("second-frame-cut.zst"), twoFrames).toString());

    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .isEqualTo("false" + " 4999".repeat(6) + " INVALID_INPUT".repeat(2));
  }
}
