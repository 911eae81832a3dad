package dev.keymine.report.rank;

import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.report.model.ResultReader;
import dev.keymine.report.rank.Identifiers.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses the tables of a default {@link Decomposition}, and the columns that each one receives.
 */
final class EntitySelector {
  /** Of two tables that could receive a column, the first in this order does. */
  private static final Comparator<Entity> OWNER_ORDER =
      Comparator.comparing(Entity::accidental)
          .thenComparingInt(entity -> entity.keyColumns.cardinality())
          .thenComparing(Entity::role);

  private final ProfileResult header;
  private final List<int[]> classes;
  private final BitSet keptColumns;
  private final List<Entity> entities = new ArrayList<>();

  /**
   * An LHS that could be the key of a table.
   *
   * @param role the least suitable one among {@code keyColumns}
   * @param movedColumns those of {@code determinedColumns} that the table receives
   */
  record Entity(
      BitSet keyColumns,
      Role role,
      LhsStatistics statistics,
      boolean accidental,
      BitSet determinedColumns,
      BitSet movedColumns) {
    boolean determines(Entity other) {
      return !other.keyColumns.equals(keyColumns)
          && other.keyColumns.stream().allMatch(determinedColumns::get);
    }
  }

  private EntitySelector(ResultReader reader, BitSet keptColumns) {
    header = reader.getHeader();
    classes = new ClassMembers(header).classes;
    this.keptColumns = keptColumns;
    // The real group of an LHS precedes its accidental one.
    Set<BitSet> seenKeys = new HashSet<>();
    DependencyRanker.findGroups(reader).stream()
        .map(this::createEntity)
        .filter(entity -> seenKeys.add(entity.keyColumns) && hasSuitableKey(entity))
        .forEach(entities::add);
  }

  /** Returns up to {@code maxCount} entities, each before those that refer to it. */
  static List<Entity> selectEntities(ResultReader reader, int maxCount, BitSet keptColumns) {
    return new EntitySelector(reader, keptColumns).removeWeakest(maxCount);
  }

  /** Removes one table at a time, since its columns then make another table worth more. */
  private List<Entity> removeWeakest(int maxCount) {
    Comparator<Entity> order = OWNER_ORDER.thenComparingLong(entity -> -countSavedValues(entity));
    while (true) {
      assignColumns();
      List<Entity> owners =
          entities.stream().filter(entity -> !entity.movedColumns.isEmpty()).toList();
      Optional<Entity> weakest =
          owners.stream()
              .filter(entity -> countSavedValues(entity) <= 0 || hasMovedKey(entity, owners))
              .findFirst()
              .or(() -> owners.stream().max(order).filter(_ -> owners.size() > maxCount));
      if (weakest.isEmpty()) {
        return owners;
      }
      entities.remove(weakest.get());
    }
  }

  /** A column of the customer goes to the customer, and not to the order that determines both. */
  private void assignColumns() {
    entities.forEach(entity -> entity.movedColumns.clear());
    for (int column : header.selectedColumns()) {
      List<Entity> determinants =
          entities.stream()
              .filter(entity ->
                  entity.determinedColumns.get(column)
                      && !entity.keyColumns.get(column)
                      && !keptColumns.get(column))
              .sorted(OWNER_ORDER)
              .toList();
      determinants.stream()
          .filter(entity ->
              determinants.stream()
                  .noneMatch(
                      other -> other.accidental == entity.accidental && entity.determines(other)))
          .findFirst()
          .ifPresent(owner -> owner.movedColumns.set(column));
    }
  }

  private static boolean hasMovedKey(Entity entity, List<Entity> owners) {
    return owners.subList(0, owners.indexOf(entity)).stream()
        .anyMatch(earlier -> earlier.movedColumns.intersects(entity.keyColumns));
  }

  private long countSavedValues(Entity entity) {
    int movedCount = entity.movedColumns.cardinality();
    return header.rowCount() * movedCount
        - entity.statistics.distinctCount() * (movedCount + entity.keyColumns.cardinality());
  }

  private Entity createEntity(DependencyRanker.Group group) {
    BitSet keyColumns = new BitSet();
    Arrays.stream(group.statistics().classIndexes())
        .forEach(index -> keyColumns.set(classes.get(index)[0]));
    BitSet determinedColumns = new BitSet();
    Arrays.stream(group.isAccidental() ? group.rhsClasses() : group.realClasses())
        .flatMap(index -> Arrays.stream(classes.get(index)))
        .forEach(determinedColumns::set);
    Role role =
        listColumns(keyColumns).stream()
            .map(Identifiers::classifyColumn)
            .max(Comparator.naturalOrder())
            .orElseThrow();
    return new Entity(
        keyColumns,
        role,
        group.statistics(),
        group.isAccidental(),
        determinedColumns,
        new BitSet());
  }

  /**
   * Measures, times and combinations of plain numbers are the inputs of formulas, and name no
   * entity. A join would drop the rows whose key is NULL.
   */
  private boolean hasSuitableKey(Entity entity) {
    List<ColumnStatistics> columns = listColumns(entity.keyColumns);
    return columns.stream()
            .allMatch(column ->
                column.nullCount() == 0
                    && !Identifiers.isMeasure(column)
                    && Identifiers.classifyColumn(column) != Role.TIME)
        && (columns.size() == 1
            || columns.stream()
                .anyMatch(column ->
                    column.shape().kind() != ColumnShape.Kind.INTEGER
                        || Identifiers.hasIdentifierName(column)));
  }

  private List<ColumnStatistics> listColumns(BitSet columns) {
    return columns.stream().mapToObj(header.columns()::get).toList();
  }
}
