package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Injects each kind of fault at each named {@link FaultPoint}. */
@ChecksThreadLeaks
class FaultMatrixTest {
  /** The driver chooses the reducers as it goes, so a job may never use the victim at a point. */
  private static final int MAX_JOB_COUNT = 6;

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
            boolean fired = false;
            for (int job = 0; job < MAX_JOB_COUNT && !fired; job++) {
              SplittableRandom random =
                  new SplittableRandom(job * 1_000_000L + seed * 100L + fault.ordinal());
              fired =
                  new FaultCase(fault, point, random, Files.createTempDirectory(directory, "case"))
                      .runCase();
            }
            assertThat(fired).as("the fault fired").isTrue();
          } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(fault + " at " + point + ": " + e, e);
          }
        });
  }
}
