package dev.keymine.engine.rule.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;

/**
 * Asks for the next rows of some shards that belong to one of some groups.
 *
 * @param startRowIndexes for each of {@code shardIndexes}, the first row to consider
 * @param rowLimit the most rows of the reply
 */
public record FindGroupRows(
    JobTag tag,
    String encodingId,
    int[] shardIndexes,
    long[] startRowIndexes,
    Groups groups,
    int rowLimit)
    implements Request<FindGroupRows.Reply> {
  /** As the first of a group's majority codes: the driver does not know yet which RHS is kept. */
  public static final long NO_MAJORITY = -1;

  /** As a row index: the shard has no further rows. */
  public static final long END_OF_SHARD = Long.MAX_VALUE;

  /** The fields of a row that precede the codes of its RHS: its shard, row and group index. */
  public static final int ROW_HEADER_LENGTH = 3;

  /**
   * The groups whose rows are requested.
   *
   * @param item has one RHS
   * @param lhsCodes by column of the LHS, and then by group
   * @param majorityCodes by column of the RHS, and then by group
   * @param skipsMajority whether the rows with their group's majority are left out
   * @param shardRowLimit of a key's group, or of a group with a majority, only this many first rows
   *     of each shard are needed
   */
  public record Groups(
      Candidate item,
      int count,
      long[][] lhsCodes,
      long[][] majorityCodes,
      boolean skipsMajority,
      long shardRowLimit) {
    public boolean hasMajority(int groupIndex) {
      return majorityCodes.length > 0 && majorityCodes[0][groupIndex] != NO_MAJORITY;
    }

    /** Returns whether the row at {@code offset} of {@link Reply#rows} has its group's majority. */
    public boolean isInMajority(long[] rows, int offset) {
      boolean equal = majorityCodes.length > 0;
      for (int i = 0; i < majorityCodes.length; i++) {
        equal &= majorityCodes[i][(int) rows[offset + 2]] == rows[offset + ROW_HEADER_LENGTH + i];
      }
      return equal;
    }

    public int getRowLength() {
      return ROW_HEADER_LENGTH + majorityCodes.length;
    }
  }

  /** The matching rows, one after the other, and where each requested shard continues. */
  public record Reply(long[] rows, int[] shardIndexes, long[] nextRowIndexes) {}
}
