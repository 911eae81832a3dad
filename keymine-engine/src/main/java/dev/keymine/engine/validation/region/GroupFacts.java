package dev.keymine.engine.validation.region;

import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Some of what holds within a group of rows, and so within its subgroups. With the group's path as
 * their condition, these are the table's dependencies of several columns.
 *
 * @param constants columns on which all rows agree
 */
record GroupFacts(ColumnSet constants, List<Dependency> dependencies) {
  /** Rows that agree on {@code column} agree on {@code rhs}. */
  record Dependency(int column, ColumnSet rhs) {}

  /** Returns whether rows that agree on {@code column} are known to agree on {@code rhs}. */
  boolean determines(int column, ColumnSet rhs) {
    // A later dependency comes from a smaller group, and includes the earlier ones.
    for (int i = dependencies.size() - 1; i >= 0; i--) {
      if (dependencies.get(i).column == column) {
        return dependencies.get(i).rhs.union(constants).containsAll(rhs);
      }
    }
    return constants.containsAll(rhs);
  }

  GroupFacts withDependency(Dependency dependency) {
    List<Dependency> extended = new ArrayList<>(dependencies);
    extended.add(dependency);
    return new GroupFacts(constants, extended);
  }
}
