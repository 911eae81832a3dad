package dev.keymine.engine.rule.discovery;

/**
 * Screens left-hand sides of several columns. One with few values has enough pairs among the first
 * sampled rows, so only the others need the groups of all rows. Not thread-safe.
 */
final class ExtensionScreen {
  private final LhsScreen screen;
  private final PrefixGroups allGroups;
  private final PrefixGroups headGroups;
  private final int[] rhsColumns;

  /** Beyond this many repeats, an LHS is no key. */
  private final int maxKeyRepeatCount;

  private final int headRowCount;
  private final double pairScale;

  /** {@code headRows} are the first of {@code rows}, which are in random order. */
  ExtensionScreen(GroupSample sample, RowGroups rows, RowGroups headRows, int[] rhsColumns) {
    this.rhsColumns = rhsColumns;
    screen = new LhsScreen(sample);
    allGroups = new PrefixGroups(sample, rows);
    headGroups = new PrefixGroups(sample, headRows);
    maxKeyRepeatCount = (int) (Proposal.MAX_KEY_VIOLATION_SHARE * rows.getRowCount());
    headRowCount = headRows.getRowCount();
    pairScale = Math.pow((double) rows.getRowCount() / Math.max(1, headRowCount), 2);
  }

  /** Consecutive calls are fastest if their {@code prefixColumns} start alike. */
  LhsScreen.Outcome screenLhs(int[] prefixColumns, int column) {
    int repeatLimit = LhsScreen.MAX_COMPARED_COUNT + maxKeyRepeatCount;
    int minRepeatCount = Math.max(LhsScreen.MAX_COMPARED_COUNT, maxKeyRepeatCount + 1);
    if (headRowCount > minRepeatCount) {
      RowGroups head = headGroups.groupRows(prefixColumns);
      if (head.countRepeats() >= minRepeatCount) {
        LhsScreen.Outcome outcome = screen.screenLhs(head, column, repeatLimit, rhsColumns);
        if (outcome.repeatCount() >= minRepeatCount) {
          return new LhsScreen.Outcome(
              outcome.repeatCount(), outcome.pairCount() * pairScale, outcome.differenceRates());
        }
      }
    }
    return screen.screenLhs(allGroups.groupRows(prefixColumns), column, repeatLimit, rhsColumns);
  }
}
