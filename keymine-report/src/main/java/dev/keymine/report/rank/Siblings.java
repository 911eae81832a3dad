package dev.keymine.report.rank;

import dev.keymine.lattice.ChanceModel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds items that hold only because a part of their LHS nearly does. Such a part has so few
 * violations that almost any further column separates them, so it occurs in many minimal items.
 */
final class Siblings {
  /** With this many other completions of one of its parts, an item is accidental. */
  private static final int MIN_SIBLING_COUNT = 2;

  /** The statistics show directly what a part of one column determines. */
  private static final int MIN_LHS_SIZE = 3;

  private final ChanceModel model;
  private final Map<Part, List<Integer>> completionsByPart = new HashMap<>();

  /** Generated equals and hashCode methods would cost tens of milliseconds at startup. */
  private record Part(List<Integer> lhs, int rhs) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Part part && part.rhs == rhs && part.lhs.equals(lhs);
    }

    @Override
    public int hashCode() {
      return 31 * lhs.hashCode() + rhs;
    }

    static Part omitColumn(int[] lhs, int omitted, int rhs) {
      return new Part(Arrays.stream(lhs).filter(column -> column != omitted).boxed().toList(), rhs);
    }
  }

  Siblings(ChanceModel model) {
    this.model = model;
  }

  /** Adds an item that chance does not explain by itself. */
  void addItem(int[] lhs, int rhs) {
    for (int column : lhs) {
      completionsByPart
          .computeIfAbsent(Part.omitColumn(lhs, column, rhs), _ -> new ArrayList<>())
          .add(column);
    }
  }

  boolean explainsItem(int[] lhs, int rhs) {
    // A column that determines this one, or that this one determines, is no independent completion.
    return model.hasStatistics()
        && lhs.length >= MIN_LHS_SIZE
        && Arrays.stream(lhs)
            .anyMatch(column ->
                completionsByPart
                        .getOrDefault(Part.omitColumn(lhs, column, rhs), List.of())
                        .stream()
                        .filter(other ->
                            !model.holdsOnSample(other, column)
                                && !model.holdsOnSample(column, other))
                        .count()
                    >= MIN_SIBLING_COUNT);
  }
}
