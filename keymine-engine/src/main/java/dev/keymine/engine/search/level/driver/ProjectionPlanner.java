package dev.keymine.engine.search.level.driver;

import dev.keymine.common.Futures;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the bits that the shuffle of one route sends. A pair that they do not clear of a
 * violation is a <em>candidate pair</em>, whose rows are sent again, whole. Each trial samples the
 * candidate pairs among a few whole rows, and the bits that cost less than the candidate pairs that
 * they clear are added.
 */
final class ProjectionPlanner {
  /** A less selective LHS column is left out at first. */
  private static final double MIN_SENT_SELECTIVITY_BITS = 4;

  private static final int MAX_TRIAL_COUNT = 8;

  /** The trials end with one that adds at most this many bits. */
  private static final int CONVERGED_BITS = 8;

  private final Route route;
  private final Projection exact;
  private final Projection projection;

  /**
   * A sampled pair, and a candidate that it seems to violate.
   *
   * @param lhs the candidate's columns
   * @param clearingWidths for each of those, the width that shows a difference, or 0 if none does
   * @param equalRhs the candidate's RHS if the pair agrees on it, and otherwise null
   * @param costBits what the pairs that it stands for cost, as bits of every record
   */
  record CandidatePair(
      int[] lhs, int[] clearingWidths, @Nullable ColumnSet equalRhs, double costBits) {
    boolean isClearedBy(Projection projection) {
      for (int i = 0; i < lhs.length; i++) {
        if (clearingWidths[i] > 0 && clearingWidths[i] <= projection.widths()[lhs[i]]) {
          return true;
        }
      }
      return equalRhs != null && projection.countMissingBits(equalRhs) == 0;
    }
  }

  /** Gives {@code columns} at least {@code width} bits, each of which saves {@code gain}. */
  private record Widening(int[] columns, int width, double gain) {}

  /**
   * Plans for {@code route}, whose candidates have no column that the route determines.
   *
   * @param exact the projection whose candidate pairs all violate a candidate
   */
  ProjectionPlanner(Route route, Projection exact) {
    this.route = route;
    this.exact = exact;
    projection = new Projection(new int[exact.widths().length], exact.codeBits());
  }

  Projection planProjection(
      double[] selectivityBits, Function<Projection, List<CandidatePair>> trial) {
    for (int column : route.uniteColumns(Item::lhs).toArray()) {
      if (selectivityBits[column] >= MIN_SENT_SELECTIVITY_BITS) {
        widenColumns((int) Math.round(selectivityBits[column]), column);
      }
    }
    widenColumns(Long.SIZE, route.columns().toArray());
    for (int round = 0; round < MAX_TRIAL_COUNT; round++) {
      int initialBits = projection.getBitCount();
      List<CandidatePair> candidatePairs = new ArrayList<>(trial.apply(projection));
      double costBits = candidatePairs.stream().mapToDouble(CandidatePair::costBits).sum();
      for (Widening best = chooseWidening(candidatePairs);
          best.gain > 1;
          best = chooseWidening(candidatePairs)) {
        widenColumns(best.width, best.columns);
        candidatePairs.removeIf(candidatePair -> candidatePair.isClearedBy(projection));
        Futures.throwIfInterrupted();
      }
      int addedBits = projection.getBitCount() - initialBits;
      if (addedBits == 0
          || (addedBits <= CONVERGED_BITS && initialBits + costBits < exact.getBitCount())) {
        return projection;
      }
    }
    return exact;
  }

  private Widening chooseWidening(List<CandidatePair> candidatePairs) {
    int[] widths = projection.widths();
    double[][] costsByWidth = new double[widths.length][CodeSource.MAX_CODE_BITS + 1];
    Map<ColumnSet, Double> costsByRhs = new HashMap<>();
    for (CandidatePair candidatePair : candidatePairs) {
      for (int i = 0; i < candidatePair.lhs.length; i++) {
        costsByWidth[candidatePair.lhs[i]][candidatePair.clearingWidths[i]] +=
            candidatePair.costBits;
      }
      if (candidatePair.equalRhs != null) {
        costsByRhs.merge(candidatePair.equalRhs, candidatePair.costBits, Double::sum);
      }
    }
    Widening best = new Widening(new int[0], 0, 0);
    for (int column = 0; column < widths.length; column++) {
      double cost = 0;
      for (int width = widths[column] + 1; width <= exact.codeBits()[column]; width++) {
        cost += costsByWidth[column][width];
        if (cost / (width - widths[column]) > best.gain) {
          best = new Widening(new int[] {column}, width, cost / (width - widths[column]));
        }
      }
    }
    for (Map.Entry<ColumnSet, Double> rhs : costsByRhs.entrySet()) {
      double gain = rhs.getValue() / projection.countMissingBits(rhs.getKey());
      if (gain > best.gain) {
        best = new Widening(rhs.getKey().toArray(), Long.SIZE, gain);
      }
    }
    return best;
  }

  private void widenColumns(int width, int... columns) {
    int[] widths = projection.widths();
    for (int column : columns) {
      widths[column] = Math.clamp(width, widths[column], exact.codeBits()[column]);
    }
  }
}
