package dev.keymine.engine.rule.discovery;

/**
 * For each RHS, 64 random pairs of rows that differ on it, as one mask of agreement for each LHS
 * column. They refute the dependencies on unselective columns, whose other pairs may rarely differ
 * on the RHS. Immutable.
 */
final class RhsWitnesses {
  /** By LHS column and RHS. */
  private final long[][] agreementMasks;

  /** {@code rows} is one group in random order. */
  RhsWitnesses(GroupSample sample, RowGroups rows, int[] lhsColumns, int[] rhsColumns) {
    int columnCount = sample.columns().size();
    agreementMasks = new long[columnCount][];
    for (int lhs : lhsColumns) {
      agreementMasks[lhs] = new long[columnCount];
    }
    int[] order = rows.rows();
    int[] positions = new int[Long.SIZE];
    for (int rhs : rhsColumns) {
      int[] rhsIds = sample.getIds(rhs);
      int count = 0;
      for (int i = 0; i + 1 < rows.getRowCount() && count < positions.length; i += 2) {
        if (rhsIds[order[i]] != rhsIds[order[i + 1]]) {
          positions[count++] = i;
        }
      }
      for (int lhs : lhsColumns) {
        agreementMasks[lhs][rhs] = computeMask(sample.getIds(lhs), order, positions, count);
      }
    }
  }

  /** Returns the mask of the pairs of {@code rhs} that agree on {@code column}. */
  long getAgreementMask(int column, int rhs) {
    return agreementMasks[column][rhs];
  }

  private static long computeMask(int[] ids, int[] order, int[] positions, int count) {
    long mask = 0;
    for (int i = 0; i < count; i++) {
      int id = ids[order[positions[i]]];
      mask |= id == ids[order[positions[i] + 1]] && id != GroupSample.NULL_ID ? 1L << i : 0;
    }
    return mask;
  }
}
