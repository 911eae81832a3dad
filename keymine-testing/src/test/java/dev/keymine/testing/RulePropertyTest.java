package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.RuleOutcome;
import dev.keymine.storage.spi.Snapshot;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares checks, listings and approximate searches with brute force, on skewed random tables. */
class RulePropertyTest {
  @Test
  void returnsTheCountsRowsAndItemsOfBruteForce(@TempDir Path root) {
    Set<String> counterNames = ConcurrentHashMap.newKeySet();
    SeedRunner.checkSeeds(
        150,
        root,
        (random, directory) -> {
          RandomTable table = RandomTable.createNarrow(random, 600);
          EngineScenario scenario =
              EngineScenario.drawScenario(random, SearchConfig.ShuffleMode.CHEAPEST, 16);
          try (LocalEngine engine = scenario.startEngine(directory)) {
            Snapshot snapshot = scenario.createSnapshot(engine, table, directory, random);
            RuleOracle.Runner runner =
                (options, rowOutput) -> {
                  RuleOutcome outcome =
                      engine.runRuleJob(snapshot, options, _ -> {}, scenario.search(), rowOutput);
                  counterNames.addAll(outcome.statistics().counters().keySet());
                  return outcome;
                };
            new RuleOracle(random, snapshot, runner).checkAllKinds();
          }
        });
    assertThat(counterNames)
        .contains(
            "full_counts", "conflict_counts", "heavy_counts", "approximate_steps", "later_waves");
  }
}
