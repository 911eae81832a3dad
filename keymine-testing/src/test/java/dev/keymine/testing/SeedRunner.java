package dev.keymine.testing;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.keymine.common.CarrierWatchdog;
import dev.keymine.common.Futures;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/**
 * Runs a property for many seeds in parallel. {@code -Dkeymine.firstSeed} and {@code
 * -Dkeymine.seedCount} replace the seeds, to repeat a failure or to search further.
 */
final class SeedRunner {
  private static final Duration SEED_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAXIMUM_FAILURE_COUNT = 20;
  private static final Semaphore CORES = new Semaphore(Runtime.getRuntime().availableProcessors());

  interface Property {
    /** Checks one case; {@code directory} is empty. */
    void check(SplittableRandom random, Path directory) throws Exception;
  }

  interface IndexedProperty {
    /** Checks the case of {@code seed}; {@code directory} is empty. */
    void check(int seed, Path directory) throws Exception;
  }

  static {
    CarrierWatchdog.startWatching(); // As the keymine command does.
  }

  private SeedRunner() {}

  /** Returns whether the seeds are the default ones, whose coverage a test may assert. */
  static boolean usesDefaultSeeds() {
    return Integer.getInteger("keymine.seedCount") == null;
  }

  /** Fails with the failing seeds, and the failure that has the shortest message. */
  static void checkSeeds(int defaultSeedCount, Path root, Property property) {
    checkIndexedSeeds(
        defaultSeedCount,
        root,
        (seed, directory) -> property.check(new SplittableRandom(seed), directory));
  }

  /** Like {@link #checkSeeds}, for a property that derives its case from the seed itself. */
  static void checkIndexedSeeds(int defaultSeedCount, Path root, IndexedProperty property) {
    int firstSeed = Integer.getInteger("keymine.firstSeed", 0);
    List<Integer> seeds =
        IntStream.range(
                firstSeed, firstSeed + Integer.getInteger("keymine.seedCount", defaultSeedCount))
            .boxed()
            .toList();
    Map<Integer, Throwable> failures = new ConcurrentHashMap<>();
    Futures.mapConcurrently(
        seeds,
        Runtime.getRuntime().availableProcessors(),
        seed -> {
          CORES.acquireUninterruptibly();
          try {
            if (failures.size() < MAXIMUM_FAILURE_COUNT) {
              Path directory = Files.createTempDirectory(root, "seed-" + seed + "-");
              assertTimeoutPreemptively(SEED_TIMEOUT, () -> property.check(seed, directory));
            }
          } catch (Throwable failure) {
            failures.put(seed, failure);
            // The assertion reports one failure, and a race may not recur with the same seed.
            System.err.printf("Seed %d failed: %.2000s%n", seed, failure);
          } finally {
            CORES.release();
          }
          return seed;
        });
    failures.entrySet().stream()
        .min(Comparator.comparingInt(entry -> entry.getValue().toString().length()))
        .ifPresent(entry -> {
          throw new AssertionError(
              "Seeds %s failed. Seed %d: %s"
                  .formatted(new TreeSet<>(failures.keySet()), entry.getKey(), entry.getValue()),
              entry.getValue());
        });
  }
}
