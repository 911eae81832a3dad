package dev.keymine.kernel.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.testsupport.SmallHeap;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A JVM has one width of vectors, so those of NEON and of AVX2 each get a JVM of their own. */
class VectorWidthTest {
  private static final String SUCCESS = "passed";

  @ParameterizedTest
  @ValueSource(ints = {16, 32})
  void passesTheKernelTests(int vectorByteCount, @TempDir Path directory) throws Exception {
    List<String> options =
        List.of(
            "-Xmx1g",
            "-XX:MaxVectorSize=" + vectorByteCount,
            "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED");

    assertThat(SmallHeap.runMain(directory, options, KernelTests.class)).endsWith(SUCCESS);
  }

  static final class KernelTests {
    private KernelTests() {}

    static void main() {
      VectorKernelTest loops = new VectorKernelTest();
      loops.comparesPairsOfAnyLayout();
      loops.readsGroupsOfAnySize();
      loops.scansSetsOfAnyCountAndLength();
      loops.spreadsEntriesAtAnyStep();
      loops.runsEveryTrialOfItsSelector();
      PairScreenTest screens = new PairScreenTest(KernelImplementation.VECTOR);
      screens.findsEachMissingMaximalSet(4, 28, 28, 1200);
      screens.findsEachMissingMaximalSet(4, 75, 20, 600);
      System.out.println(SUCCESS);
    }
  }
}
