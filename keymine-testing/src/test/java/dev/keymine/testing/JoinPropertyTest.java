package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobType;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.RuleOutcome;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares joins, foreign keys, orphan listings and inclusions with brute force. */
class JoinPropertyTest {
  /** Orphan values then take several pages and batches. */
  private static final long SMALL_DRIVER_MEMORY_BYTES = 12 << 10;

  @Test
  void returnsTheCountsRowsAndInclusionsOfBruteForce(@TempDir Path root) {
    Map<String, Long> maxCounts = new ConcurrentHashMap<>();
    SeedRunner.checkSeeds(
        100,
        root,
        (random, directory) -> {
          EngineScenario scenario =
              EngineScenario.drawScenario(random, SearchConfig.ShuffleMode.CHEAPEST, 64);
          try (LocalEngine engine = scenario.startEngine(directory);
              LocalEngine smallEngine =
                  scenario.startEngine(directory.resolve("small"), SMALL_DRIVER_MEMORY_BYTES)) {
            new JoinOracle(
                    random,
                    directory,
                    (name, paths) -> engine.createSnapshot(name, paths, EngineScenario.CSV_OPTIONS))
                .checkAllKinds((snapshots, options, rowOutput) -> {
                  RuleOutcome outcome =
                      (options.getType() == JobType.VIOLATIONS ? smallEngine : engine)
                          .runRuleJob(snapshots, options, _ -> {}, scenario.search(), rowOutput);
                  outcome
                      .statistics()
                      .counters()
                      .forEach((name, count) -> maxCounts.merge(name, count, Math::max));
                  return outcome;
                });
          }
        });
    for (String name :
        List.of(
            "later_tasks",
            "later_orphan_pages",
            "orphan_batches",
            "relayed_shuffles",
            "backups_started")) {
      assertThat(maxCounts.get(name)).as(name).isGreaterThan(1);
    }
  }
}
