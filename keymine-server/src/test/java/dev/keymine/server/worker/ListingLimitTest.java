package dev.keymine.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListingLimitTest {
  private static final long EXBIBYTE = 1L << 60;

  @Test
  void appliesOnlyWhileTheFreeSpaceIsKnown(@TempDir Path directory) throws IOException {
    Path cacheDirectory = directory.resolve("unmounted");
    ListingLimit limit = new ListingLimit(new SharedDisk(cacheDirectory));
    assertThat(limit.raiseLimit(1000)).isEqualTo(1000);

    Files.createDirectory(cacheDirectory);
    assertThat(limit.raiseLimit(EXBIBYTE)).isStrictlyBetween(1000L, EXBIBYTE);
  }
}
