package dev.keymine.engine.join.driver;

import dev.keymine.api.ErrorLimit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists the tuples of one table's columns that may be included in a composite key. An orphan of one
 * column is an orphan of the tuple, unless another column of the tuple is NULL in its row.
 */
final class TupleCandidates {
  /** Each candidate costs as much as a further column of its table. */
  static final int MAX_CANDIDATE_COUNT = 1000;

  private static final int MAX_STEP_COUNT = 1_000_000;

  private final long rowCount;
  private final ErrorLimit maxError;

  /** By column of the key, the columns that may be paired with it. */
  private final List<List<Overlap>> choices;

  private final List<List<SearchedColumn>> tuples = new ArrayList<>();
  private int stepCount;

  private TupleCandidates(List<List<Overlap>> choices, long rowCount, ErrorLimit maxError) {
    this.choices = choices;
    this.rowCount = rowCount;
    this.maxError = maxError;
  }

  /** Returns the candidates of a table of {@code rowCount} rows, or null if they are too many. */
  static @Nullable List<List<SearchedColumn>> listTuples(
      List<List<Overlap>> choices, long rowCount, ErrorLimit maxError) {
    TupleCandidates candidates = new TupleCandidates(choices, rowCount, maxError);
    return choices.contains(List.<Overlap>of()) || candidates.extendTuple(new ArrayList<>())
        ? candidates.tuples
        : null;
  }

  /** Returns false if a limit is exceeded. */
  private boolean extendTuple(List<Overlap> chosen) {
    if (chosen.size() == choices.size()) {
      tuples.add(chosen.stream().map(pair -> pair.columns().getFirst()).toList());
      return tuples.size() <= MAX_CANDIDATE_COUNT;
    }
    for (Overlap next : choices.get(chosen.size())) {
      if (chosen.stream().noneMatch(pair -> pair.columns().equals(next.columns()))) {
        chosen.add(next);
        if (++stepCount > MAX_STEP_COUNT || (mayBeIncluded(chosen) && !extendTuple(chosen))) {
          return false;
        }
        chosen.removeLast();
      }
    }
    return true;
  }

  private boolean mayBeIncluded(List<Overlap> chosen) {
    long maxNullCount =
        chosen.stream().mapToLong(this::countNullRows).sum()
            + choices.stream().skip(chosen.size()).mapToLong(this::findMaxNullCount).sum();
    long limit = maxError.resolveRowCount(rowCount - findMaxNullCount(chosen));
    return chosen.stream()
        .allMatch(pair -> pair.countOrphanRows() - (maxNullCount - countNullRows(pair)) <= limit);
  }

  private long findMaxNullCount(List<Overlap> pairs) {
    return pairs.stream().mapToLong(this::countNullRows).max().orElseThrow();
  }

  private long countNullRows(Overlap pair) {
    return rowCount - pair.counts().rowCount();
  }
}
