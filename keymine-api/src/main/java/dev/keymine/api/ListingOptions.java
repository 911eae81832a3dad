package dev.keymine.api;

import org.jspecify.annotations.Nullable;

/**
 * How the violating rows of a rule are listed.
 *
 * @param refusesNullKeys whether the user has not said how to treat NULL, so that a violating group
 *     with a NULL in its LHS is an error
 * @param listsNulls whether the rule is that no column of its LHS is NULL
 * @param minorityOnly whether the rows to keep are left out
 * @param rowLimit the most rows to list, or 0 for all
 * @param keepBy the {@link dev.keymine.storage.expression.RowOrdering} whose first row in each
 *     group is kept, or null
 * @param listsContract whether the rows that break the job's contract are listed, instead of a
 *     check
 */
public record ListingOptions(
    boolean refusesNullKeys,
    boolean listsNulls,
    boolean minorityOnly,
    long rowLimit,
    @Nullable String keepBy,
    boolean listsContract) {
  public static final ListingOptions DEFAULT = new ListingOptions(false, false, false, 0, null);

  public ListingOptions(
      boolean refusesNullKeys,
      boolean listsNulls,
      boolean minorityOnly,
      long rowLimit,
      @Nullable String keepBy) {
    this(refusesNullKeys, listsNulls, minorityOnly, rowLimit, keepBy, /* listsContract= */ false);
  }

  /** Returns how many of {@code rowCount} rows are listed. */
  public long applyLimit(long rowCount) {
    return rowLimit == 0 ? rowCount : Math.min(rowLimit, rowCount);
  }
}
