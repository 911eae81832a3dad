package dev.keymine.api.join;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.expression.ComparedColumn;
import dev.keymine.storage.expression.ValueDomain;
import dev.keymine.storage.spi.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns in which a rule's values must occur, or with which they are joined.
 *
 * @param table the name in reports and metrics; null for the job's own table
 * @param snapshot the name of that table's snapshot; null for the job's own
 */
public record TableReference(
    @Nullable String table, @Nullable String snapshot, List<String> columns) {
  /**
   * Returns the domain in which each of {@code ownColumns} is compared with its referenced column,
   * or throws {@code INVALID_ARGUMENT}.
   */
  public List<ValueDomain> findDomains(List<String> ownColumns, JobSnapshots snapshots) {
    if (ownColumns.size() != columns.size()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "The columns %s cannot be paired with %s: their numbers differ"
              .formatted(ownColumns, columns));
    }
    Snapshot other = snapshots.getSnapshot(snapshot);
    List<Integer> ownIndexes = JobSnapshots.findColumns(snapshots.own(), ownColumns);
    List<ValueDomain> domains = new ArrayList<>();
    for (int otherIndex : JobSnapshots.findColumns(other, columns)) {
      domains.add(
          ComparedColumn.ofJoinColumn(snapshots.own().schema(), ownIndexes.get(domains.size()))
              .getCommonDomain(
                  ComparedColumn.ofJoinColumn(other.schema(), otherIndex), other.name()));
    }
    return domains;
  }
}
