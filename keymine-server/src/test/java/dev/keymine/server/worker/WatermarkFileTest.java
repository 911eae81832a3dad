package dev.keymine.server.worker;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.keymine.server.protocol.Watermark;
import dev.keymine.testsupport.SmallDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatermarkFileTest {
  @TempDir Path directory;

  @Test
  void storesAWatermarkOnAFullDisk() throws Exception {
    SmallDisk.runMain(FullDisk.class, directory, 1);
  }

  static final class FullDisk {
    private FullDisk() {}

    public static void main(String[] arguments) throws IOException {
      Path path = Path.of(arguments[0], "cache.watermark");
      assertStoresWatermark(path, new Watermark("epoch", "term", 9, List.of()));
      assertThatIOException()
          .isThrownBy(() -> Files.write(path.resolveSibling("filler"), new byte[2 << 20]));

      assertStoresWatermark(path, new Watermark("epoch", "term", 10, List.of("earlier")));
    }

    private static void assertStoresWatermark(Path path, Watermark watermark) {
      try (WatermarkFile file = new WatermarkFile(path)) {
        file.setWatermark(watermark);
        waitUntil(
            "the file has " + watermark,
            () -> {
              try (WatermarkFile reopened = new WatermarkFile(path)) {
                return watermark.equals(reopened.findWatermark());
              }
            });
      }
    }
  }
}
