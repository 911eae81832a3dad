package dev.keymine.engine.search;

import dev.keymine.engine.rule.discovery.FoundRules;
import org.jspecify.annotations.Nullable;

/**
 * The steps beside the passes that a new driver does not repeat. No item relies on them.
 *
 * @param rules null until the real rules are counted
 * @param hasTriedSingleChecks whether the witnesses, probes and checks have given way to the passes
 */
public record FinishedSteps(
    @Nullable FoundRules rules, boolean hasTriedSingleChecks, boolean hasDecidedNearRules) {
  public static final FinishedSteps NONE = new FinishedSteps(null, false, false);

  FinishedSteps withRules(@Nullable FoundRules foundRules) {
    return new FinishedSteps(foundRules, hasTriedSingleChecks, hasDecidedNearRules);
  }

  FinishedSteps withSingleChecks(boolean hasTried) {
    return new FinishedSteps(rules, hasTried, hasDecidedNearRules);
  }

  FinishedSteps withNearRules() {
    return new FinishedSteps(rules, hasTriedSingleChecks, /* hasDecidedNearRules= */ true);
  }

  int countSteps() {
    return (rules == null ? 0 : 1) + (hasTriedSingleChecks ? 1 : 0) + (hasDecidedNearRules ? 1 : 0);
  }
}
