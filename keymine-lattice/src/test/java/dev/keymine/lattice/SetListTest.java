package dev.keymine.lattice;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SetListTest {
  @Test
  void staysUsableAfterItsGrowthHasExhaustedTheHeap() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-Xmx32m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                GrowingProcess.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Adds a set again after an {@link OutOfMemoryError}, once the heap has room for it. */
  static final class GrowingProcess {
    private static final int WORD_COUNT = 64;

    private GrowingProcess() {}

    public static void main(String[] arguments) {
      byte[][] reservedBlocks = new byte[14][1 << 20];
      SetList list = new SetList(WORD_COUNT);
      long[] set = new long[WORD_COUNT];
      Arrays.fill(set, 1);
      try {
        while (list.size() < Integer.MAX_VALUE) {
          list.add(set);
        }
      } catch (OutOfMemoryError _) {
        Arrays.fill(reservedBlocks, null);
      }
      list.add(set);
      System.exit(SetList.countMembers(list.getWords(), list.size() - 1) == WORD_COUNT ? 0 : 1);
    }
  }
}
