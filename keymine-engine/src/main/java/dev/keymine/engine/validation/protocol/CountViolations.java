package dev.keymine.engine.validation.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.rpc.Request;
import java.util.Collection;
import java.util.List;

/**
 * Asks a reducer to count the violations of one item. A record is a row count, the LHS and, unless
 * the item is a key, the RHS.
 *
 * @param spread whether groups are spread over reducers by their RHS, so that all must be returned
 */
public record CountViolations(
    JobTag tag,
    StreamInput input,
    long recordCount,
    int lhsColumnCount,
    boolean nullsDistinct,
    boolean spread)
    implements Request<CountViolations.Reply> {
  /**
   * The counts over whole groups.
   *
   * @param groups every part of a group if the groups are spread, and otherwise a violating group
   *     if any
   */
  public record Reply(long violatingGroupCount, long removalRowCount, List<Group> groups) {
    /** Counts {@code groups}, each of which is whole. */
    public static Reply summarizeGroups(Collection<Group> groups) {
      Reply total = new Reply(0, 0, List.of());
      for (Group group : groups) {
        if (group.rowCount > group.keptRowCount) {
          total = total.add(new Reply(1, group.rowCount - group.keptRowCount, List.of(group)));
        }
      }
      return total;
    }

    public Reply add(Reply other) {
      return new Reply(
          violatingGroupCount + other.violatingGroupCount,
          removalRowCount + other.removalRowCount,
          groups.isEmpty() ? other.groups : groups);
    }
  }

  /**
   * Rows with equal LHS codes.
   *
   * @param keptRowCount the most rows that satisfy the item together; they have {@code keptRhsCode}
   * @param otherRhsCode the RHS of another row, if {@code rowCount} is larger
   */
  public record Group(
      List<Long> lhsCodes, long rowCount, long keptRowCount, long keptRhsCode, long otherRhsCode) {
    /** Combines two parts of a group that have no RHS value in common. */
    public Group merge(Group other) {
      Group larger = other.keptRowCount > keptRowCount ? other : this;
      long smallerRhsCode = other.keptRowCount > keptRowCount ? keptRhsCode : other.keptRhsCode;
      return new Group(
          lhsCodes,
          rowCount + other.rowCount,
          larger.keptRowCount,
          larger.keptRhsCode,
          smallerRhsCode);
    }
  }
}
