package dev.keymine.engine.discovery.band;

import dev.keymine.engine.discovery.checks.Check;
import dev.keymine.engine.discovery.checks.FingerprintValidator;
import dev.keymine.engine.discovery.knowledge.SampleEvidence;
import dev.keymine.engine.discovery.knowledge.SearchState;
import dev.keymine.engine.discovery.knowledge.StreamFactory;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.validation.driver.FingerprintCheck;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.List;

/** Replaces routes by narrow checks, or restricts their rows with one. Not thread-safe. */
final class NarrowRoutes {
  /** A check costs as much as this many bytes of a route, with the round that it may add. */
  private static final int CHECK_BYTES = 5;

  /** A route with fewer candidates saves too little by a restriction. */
  private static final int MIN_RESTRICTED_CANDIDATE_COUNT = 16;

  private static final int FILTER_BUCKETS_PER_VALUE = 64;

  private final ClusterSession session;
  private final SearchState state;
  private final FingerprintValidator validator;
  private final StreamFactory streams;
  private final List<Check> checks = new ArrayList<>();

  /** Cleared if hash collisions keep the checks from deciding anything. */
  private boolean productive = true;

  NarrowRoutes(ClusterSession session, SearchState state, FingerprintValidator validator) {
    this.session = session;
    this.state = state;
    this.validator = validator;
    streams = new StreamFactory(session, state.space);
  }

  /**
   * Queues a check for each candidate of {@code route} if those cost at most {@code rowBytes} for
   * each row of the table, and returns whether it has.
   */
  boolean replaceRoute(Route route, double rowBytes) {
    boolean allowed =
        session.config.shuffleMode() != SearchConfig.ShuffleMode.WIDE
            || Double.isInfinite(rowBytes);
    if (!productive || !allowed || (double) CHECK_BYTES * route.candidates().size() > rowBytes) {
      return false;
    }
    session.statistics.addCount("replaced_routes", 1);
    for (Item item : route.candidates()) {
      Item basis = new Item(item.lhs(), Route.reduceRhs(state, item.rhs()));
      checks.add(validator.createCheck(basis, /* tentative= */ false));
    }
    return true;
  }

  void runQueuedChecks() {
    productive &= checks.isEmpty() || validator.runChecks(List.copyOf(checks));
    checks.clear();
  }

  /**
   * Returns {@code route} for only those values of its columns whose rows differ on some RHS, if
   * those may be few. That is so if its candidates extend a rule that a few rows violate.
   */
  Route restrictRoute(Route route) {
    ColumnSet rhs = Route.reduceRhs(state, route.uniteColumns(Item::rhs).minus(route.columns()));
    if (route.candidates().size() < MIN_RESTRICTED_CANDIDATE_COUNT
        || rhs.isEmpty()
        || rhs.contains(ItemBlock.KEY_BIT)
        || streams.createLayout(rhs).getWordCount() > 1) {
      return route;
    }
    SampleEvidence.Summary summary = validator.getEvidence().summarizeLhs(route.columns());
    if (summary.distinctCount() > session.config.maxConflictCount()
        && !summary.unrefuted().containsAll(rhs)) {
      return route;
    }
    FingerprintCheck check = validator.findConflicts(new Item(route.columns(), rhs));
    if (check.hasOverflowed()) {
      return route;
    }
    session.statistics.addCount("restricted_routes", 1);
    long[] values = check.listConflictingKeys(Integer.MAX_VALUE);
    return route.addFilter(
        check.getPlan().key(), values, (long) FILTER_BUCKETS_PER_VALUE * values.length);
  }
}
