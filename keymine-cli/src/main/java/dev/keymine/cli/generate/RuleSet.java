package dev.keymine.cli.generate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Keys and functional dependencies over at most 63 columns, and what follows from them. Column sets
 * are bit masks; bit {@code columnCount} stands for the row identity.
 */
record RuleSet(int columnCount, List<Rule> rules) {
  /** A key has every bit of {@code rhs} set. */
  record Rule(long lhs, long rhs) {}

  static IntStream streamColumns(long columnSet) {
    return BitSet.valueOf(new long[] {columnSet}).stream();
  }

  /** Returns the columns that are on the left-hand side of some rule. */
  long getDeterminants() {
    return rules.stream().mapToLong(Rule::lhs).reduce(0, (left, right) -> left | right);
  }

  /** Returns the minimal keys and dependencies that the rules imply, in canonical format. */
  List<String> listImpliedItems() {
    List<String> lines = new ArrayList<>();
    for (int target = 0; target <= columnCount; target++) {
      for (long lhs : findMinimalDeterminants(target)) {
        if (lhs != 1L << target) {
          String columns =
              streamColumns(lhs).mapToObj(Integer::toString).collect(Collectors.joining(","));
          lines.add(target == columnCount ? "UCC " + columns : "FD " + columns + "->" + target);
        }
      }
    }
    Collections.sort(lines);
    return lines;
  }

  /**
   * Returns, in ascending order, the column sets that are maximal among those that do not determine
   * some column. A table that obeys the rules and has these agree sets satisfies nothing else.
   */
  long[] findMaximalSets() {
    long allColumns = (1L << columnCount) - 1;
    return IntStream.range(0, columnCount)
        .mapToObj(target -> findMinimalTransversals(findMinimalDeterminants(target)))
        .flatMap(List::stream)
        .mapToLong(transversal -> allColumns & ~transversal)
        .sorted()
        .distinct()
        .toArray();
  }

  /** Lucchesi and Osborn's enumeration. The result includes the set of {@code target} alone. */
  private List<Long> findMinimalDeterminants(int target) {
    List<Long> determinants = new ArrayList<>(List.of(1L << target));
    for (int i = 0; i < determinants.size(); i++) {
      for (Rule rule : rules) {
        long candidate = rule.lhs() | (determinants.get(i) & ~rule.rhs());
        if (!containsSubset(determinants, candidate)) {
          determinants.add(minimizeDeterminant(candidate, target));
        }
      }
    }
    return determinants;
  }

  private long minimizeDeterminant(long determinant, int target) {
    long minimal = determinant;
    for (int column : streamColumns(determinant).toArray()) {
      long subset = minimal & ~(1L << column);
      if ((computeClosure(subset) & (1L << target)) != 0) {
        minimal = subset;
      }
    }
    return minimal;
  }

  private long computeClosure(long columnSet) {
    long closure = columnSet;
    long previous;
    do {
      previous = closure;
      for (Rule rule : rules) {
        if ((rule.lhs() & ~closure) == 0) {
          closure |= rule.rhs();
        }
      }
    } while (closure != previous);
    return closure;
  }

  /** Berge's algorithm. */
  private static List<Long> findMinimalTransversals(List<Long> edges) {
    List<Long> transversals = List.of(0L);
    for (long edge : edges) {
      List<Long> hitting = transversals.stream().filter(set -> (set & edge) != 0).toList();
      List<Long> next = new ArrayList<>(hitting);
      for (long set : transversals) {
        for (int column : streamColumns(edge).toArray()) {
          long extended = set | (1L << column);
          if (!containsSubset(hitting, extended)) {
            next.add(extended);
          }
        }
      }
      transversals = next;
    }
    return transversals;
  }

  private static boolean containsSubset(List<Long> sets, long superset) {
    for (long set : sets) {
      if ((set & ~superset) == 0) {
        return true;
      }
    }
    return false;
  }
}
