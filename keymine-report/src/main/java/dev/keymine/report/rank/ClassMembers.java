package dev.keymine.report.rank;

import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.rank.Identifiers.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides which columns of a class may occur in the LHS of a real item. The statistics describe a
 * whole class, but a column can be a member of it by chance, as the total of an order is.
 */
final class ClassMembers {
  /** By class, its columns, starting with the one that stands for it. */
  final List<int[]> classes = new ArrayList<>();

  private final ProfileResult header;
  private final BitSet identifyingColumns = new BitSet();

  ClassMembers(ProfileResult header) {
    this.header = header;
    Comparator<Integer> preference =
        Comparator.<Integer, Boolean>comparing(column -> getColumn(column).nullCount() > 0)
            .thenComparing(this::getRole)
            .thenComparingDouble(column -> getColumn(column).averageValueBytes());
    for (int[] columnClass : header.columnClasses()) {
      int[] members =
          Arrays.stream(columnClass).boxed().sorted(preference).mapToInt(i -> i).toArray();
      if (header.classStatistics().isEmpty() || members.length == 0) {
        Arrays.stream(members).forEach(identifyingColumns::set);
        classes.add(members);
      } else {
        addClass(members, header.classStatistics().get(classes.size()).distinctCount());
      }
    }
  }

  /** Returns those of {@code columns} that may occur in the LHS of a real item. */
  int[] selectIdentifying(int[] columns) {
    return Arrays.stream(columns).filter(identifyingColumns::get).toArray();
  }

  boolean isIdentifying(int column) {
    return identifyingColumns.get(column);
  }

  private void addClass(int[] members, long distinctCount) {
    boolean isUnique = distinctCount == header.rowCount();
    for (int member : members) {
      ColumnStatistics column = getColumn(member);
      identifyingColumns.set(
          member,
          isUnique
              ? Identifiers.isIdentifier(column, distinctCount - column.nullCount())
              : Identifiers.isAlternateIdentifier(column, distinctCount));
    }
    // An identifier with NULLs takes precedence over a column that only happens to match it.
    int preferred = members[0];
    int representative =
        Arrays.stream(selectIdentifying(members))
            .filter(member ->
                member == preferred
                    || isUnique
                    || getRole(member).compareTo(getRole(preferred)) < 0)
            .findFirst()
            .orElse(preferred);
    // Repeated values are evidence for some column of the class. Unique ones are not.
    if (!isUnique) {
      identifyingColumns.set(representative);
    }
    classes.add(
        IntStream.concat(IntStream.of(representative), Arrays.stream(members))
            .distinct()
            .toArray());
  }

  private ColumnStatistics getColumn(int column) {
    return header.columns().get(column);
  }

  private Role getRole(int column) {
    return Identifiers.classifyColumn(getColumn(column));
  }
}
