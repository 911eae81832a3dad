package dev.keymine.engine.rule.driver;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.rule.protocol.Candidate;
import java.util.Arrays;
import java.util.List;

/** Counts the violations of dependencies for a job that is not a rule job. */
public final class DependencyRemovals {
  private static final long MEMORY_BYTES = 16 << 20;

  private DependencyRemovals() {}

  /**
   * Returns the fewest rows to remove for each of {@code dependencies}, which have one RHS each.
   */
  public static long[] countRemovals(ClusterSession session, List<Candidate> dependencies) {
    if (dependencies.isEmpty()) {
      return new long[0];
    }
    int[] columnIndexes =
        dependencies.stream()
            .flatMapToInt(dependency -> Arrays.stream(dependency.listColumns()))
            .distinct()
            .toArray();
    return new RuleCounter(session, columnIndexes, MEMORY_BYTES)
        .countViolations(dependencies, 0).stream()
            .mapToLong(tallies -> tallies.getFirst().removalRowCount())
            .toArray();
  }
}
