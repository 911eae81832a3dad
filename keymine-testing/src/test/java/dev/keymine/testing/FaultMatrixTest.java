package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Injects each kind of fault at each named {@link FaultPoint}. */
@ChecksThreadLeaks
class FaultMatrixTest {
  @TempDir Path root;

  @ParameterizedTest
  @EnumSource
  void returnsTheReferenceResultAfterAFaultAtEveryPoint(FaultCase.Fault fault) {
    List<FaultPoint> points = List.of(FaultPoint.values());
    SeedRunner.checkIndexedSeeds(
        points.size(),
        root,
        (seed, directory) -> {
          FaultPoint point = points.get(seed % points.size());
          try {
            FaultCase faultCase =
                new FaultCase(
                    fault, point, new SplittableRandom(seed * 100L + fault.ordinal()), directory);
            assertThat(faultCase.runCase()).as("the fault fired").isTrue();
          } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(fault + " at " + point + ": " + e, e);
          }
        });
  }
}
