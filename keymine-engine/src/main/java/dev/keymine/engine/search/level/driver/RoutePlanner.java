package dev.keymine.engine.search.level.driver;

import dev.keymine.common.Futures;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.search.state.StreamFactory;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Divides candidates among few routes, by a greedy weighted hitting set. */
final class RoutePlanner {
  /** A column of this selectivity balances the reducers. */
  private static final double MIN_SPREADING_BITS = 10;

  /** A group of this size has few pairs that agree on a further column. */
  private static final double GROUP_ROW_COUNT = 1024;

  private static final double COMMON_SHARE = 0.75;

  private final SearchState state;
  private final RowSample sample;
  private final StreamFactory streams;
  private final double spreadingBits;

  RoutePlanner(SearchState state, RowSample sample, StreamFactory streams, long rowCount) {
    spreadingBits =
        Math.max(MIN_SPREADING_BITS, Math.log(rowCount / GROUP_ROW_COUNT) / Math.log(2));
    this.state = state;
    this.sample = sample;
    this.streams = streams;
  }

  /**
   * Returns routes with one column more than {@code whole}, for all its candidates. If some have no
   * further column, the last route has them, and the columns of {@code whole}.
   */
  List<Route> splitRoute(Route whole) {
    double[] weights = weighColumns(whole);
    ColumnSet allowed =
        state.space.getRepeatingColumns().minus(state.space.computeClosure(whole.columns()));
    List<Item> items = whole.candidates();
    List<ColumnSet> choices = new ArrayList<>();
    int[] counts = new int[weights.length];
    for (Item item : items) {
      Futures.throwIfInterrupted();
      choices.add(state.space.computeClosure(item.lhs()).intersect(allowed));
      for (int bit : choices.getLast().toArray()) {
        counts[bit]++;
      }
    }
    List<Route> routes = new ArrayList<>();
    int[] open = IntStream.range(0, items.size()).toArray();
    for (int bit = chooseColumn(counts, weights, open.length);
        bit > 0;
        bit = chooseColumn(counts, weights, open.length)) {
      Futures.throwIfInterrupted();
      List<Item> served = new ArrayList<>();
      int openCount = 0;
      for (int index : open) {
        if (choices.get(index).contains(bit)) {
          served.add(items.get(index));
          for (int other : choices.get(index).toArray()) {
            counts[other]--;
          }
        } else {
          open[openCount++] = index;
        }
      }
      open = Arrays.copyOf(open, openCount);
      routes.add(new Route(whole.columns().with(bit), served, whole.scope()));
    }
    if (open.length > 0) {
      routes.add(whole.replaceCandidates(Arrays.stream(open).mapToObj(items::get).toList()));
    }
    return routes;
  }

  /**
   * Returns the key bit if no column has a candidate. A few bad rows turn {@code X -> A} into
   * candidates with X and all other columns, so a column that nearly all have wins at any weight,
   * unless another serves a good part of them.
   */
  private static int chooseColumn(int[] counts, double[] weights, int openCount) {
    int best = ItemBlock.KEY_BIT;
    int mostFrequent = ItemBlock.KEY_BIT;
    for (int bit = 1; bit < counts.length; bit++) {
      if (counts[bit] > 0) {
        best = counts[bit] * weights[bit] >= counts[best] * weights[best] ? bit : best;
        mostFrequent = counts[bit] >= counts[mostFrequent] ? bit : mostFrequent;
      }
    }
    return counts[mostFrequent] > COMMON_SHARE * openCount
            && counts[best] < counts[mostFrequent] / 2
        ? mostFrequent
        : best;
  }

  /** Returns, by bit, a weight from 0 to 1 that grows with the selectivity on the route's rows. */
  private double[] weighColumns(Route route) {
    double[] weights = state.space.selectivityBits().clone();
    if (!route.scope().isEmpty()) {
      RowSample rows = sample.selectRows(route.scope());
      for (int bit : state.space.getRepeatingColumns().toArray()) {
        int[] columnIndexes = streams.getColumnIndexes(route.columns().with(bit));
        weights[bit] = rows.countValues(columnIndexes).getSelectivityBits();
      }
    }
    Arrays.setAll(weights, bit -> Math.pow(Math.min(1, weights[bit] / spreadingBits), 2));
    return weights;
  }
}
