package dev.keymine.report.rank;

import dev.keymine.lattice.ColumnRole;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.lattice.RealRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Chooses the tables of a default {@link Decomposition}, and the columns that each one receives.
 */
final class EntitySelector {
  /** Of two tables that could receive a column, the first in this order does. */
  private static final Comparator<Entity> OWNER_ORDER =
      Comparator.<Entity>comparingInt(entity -> entity.keyColumns.cardinality())
          .thenComparing(Entity::role);

  private final ProfileResult header;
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
      ColumnRole role,
      long valueCount,
      BitSet determinedColumns,
      BitSet movedColumns) {

    boolean determines(Entity other) {
      return !other.keyColumns.equals(keyColumns)
          && other.keyColumns.stream().allMatch(determinedColumns::get);
    }
  }

  private EntitySelector(ProfileResult header, TableRules rules, BitSet keptColumns) {
    this.header = header;
    this.keptColumns = keptColumns;
    for (RealRule rule : rules.getRules()) {
      if (!rule.isKey() && rule.lhs().length > 0) {
        Entity entity = createEntity(rules, rule);
        // An id is ranked before the code that is equivalent to it.
        if (hasSuitableKey(entity)
            && entities.stream()
                .noneMatch(other -> other.determinedColumns.equals(entity.determinedColumns))) {
          entities.add(entity);
        }
      }
    }
    entities.sort(
        Comparator.<Entity>comparingInt(entity -> entity.keyColumns.cardinality())
            .thenComparingInt(entity -> entity.determinedColumns.cardinality()));
  }

  /** Returns up to {@code maxCount} entities, each before those that refer to it. */
  static List<Entity> selectEntities(
      ProfileResult header, TableRules rules, int maxCount, BitSet keptColumns) {
    return new EntitySelector(header, rules, keptColumns).removeWeakest(maxCount);
  }

  /** Returns {@code keyColumns} and the non-constant columns that they determine in most rows. */
  static BitSet findDetermined(ProfileResult header, TableRules rules, int[] keyColumns) {
    return BitSet.valueOf(
        rules
            .computeClosure(
                keyColumns,
                rule ->
                    rule.lhs().length > 0
                        && !(rule.skipsNulls()
                            && Arrays.stream(rule.lhs())
                                .anyMatch(
                                    i -> header.columns().get(i).isOptional(header.rowCount()))))
            .words());
  }

  /** Removes one table at a time, since its columns then make another table worth more. */
  private List<Entity> removeWeakest(int maxCount) {
    Comparator<Entity> order =
        Comparator.<Entity>comparingInt(entity -> entity.keyColumns.cardinality())
            .thenComparingLong(entity -> -countSavedValues(entity));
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
          .filter(entity -> determinants.stream().noneMatch(entity::determines))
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
        - entity.valueCount * (movedCount + entity.keyColumns.cardinality());
  }

  private Entity createEntity(TableRules rules, RealRule rule) {
    BitSet keyColumns = new BitSet();
    Arrays.stream(rule.lhs()).forEach(keyColumns::set);
    ColumnRole role =
        keyColumns.stream()
            .mapToObj(
                i -> ColumnRole.classifyColumn(header.columns().get(i), rule.valueCountEstimate()))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    return new Entity(
        keyColumns,
        role,
        rule.valueCountEstimate(),
        findDetermined(header, rules, rule.lhs()),
        new BitSet());
  }

  /**
   * Measures, times and combinations of plain numbers are the inputs of formulas, and name no
   * entity. The rows whose key is NULL become exceptions, so they must be few.
   */
  private boolean hasSuitableKey(Entity entity) {
    List<ColumnStatistics> columns =
        entity.keyColumns.stream().mapToObj(header.columns()::get).toList();
    return columns.stream()
            .noneMatch(
                column -> column.isOptional(header.rowCount()) || column.shape().isQuantity())
        && (columns.size() == 1
            || columns.stream()
                .anyMatch(column -> column.shape().kind() != ColumnShape.Kind.INTEGER)
            || entities.stream()
                .anyMatch(other ->
                    other.keyColumns.cardinality() == 1
                        && other.keyColumns.intersects(entity.keyColumns)));
  }
}
