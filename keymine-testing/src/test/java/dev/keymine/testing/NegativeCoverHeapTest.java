package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Compute;
import dev.keymine.common.SequentialCompute;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.PackedSets;
import dev.keymine.testsupport.SmallHeap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NegativeCoverHeapTest {
  @Test
  void keepsTheSetsOfItsListIfTheirRunsCannotBePublished(@TempDir Path directory)
      throws IOException, InterruptedException {
    List<String> options = List.of("-Xmx96m", "-XX:+UseSerialGC", "-XX:-ExitOnOutOfMemoryError");

    assertThat(SmallHeap.runMain(directory, options, PackingProcess.class))
        .isEqualTo("failed=true refuted=true");
  }

  /** Leaves the heap to pack one set, but not to copy the list of the cover's many runs. */
  static final class PackingProcess {
    private static final int RUN_COUNT = 300_000;
    private static final int BLOCK_BYTES = 16 << 10;
    private static final int FREE_BLOCK_COUNT = 48;

    private PackingProcess() {}

    public static void main(String[] arguments) {
      Compute compute = new SequentialCompute();
      ColumnSet empty = ColumnSet.empty(4);
      NegativeCover cover = new NegativeCover(empty.with(0, 1, 2, 3));
      cover.packList(compute); // Loads the classes.
      PackedSets run = PackedSets.packSets(new long[][] {empty.with(1).words()}, compute);
      cover.replaceRuns(List.of(), Collections.nCopies(RUN_COUNT, run));
      cover.addAll(new long[][] {empty.with(2).words()}, compute);

      byte[][] blocks = new byte[1 << 13][];
      try {
        Arrays.setAll(blocks, _ -> new byte[BLOCK_BYTES]);
      } catch (OutOfMemoryError _) {
        Arrays.fill(blocks, 0, FREE_BLOCK_COUNT, null);
      }
      boolean hasFailed = false;
      try {
        cover.packList(compute);
      } catch (OutOfMemoryError _) {
        hasFailed = true;
      }
      Arrays.fill(blocks, null);
      cover.addAll(new long[][] {empty.with(3).words()}, compute);

      System.out.println(
          "failed=" + hasFailed + " refuted=" + cover.findUnrefuted(empty.with(2)).isEmpty());
    }
  }
}
