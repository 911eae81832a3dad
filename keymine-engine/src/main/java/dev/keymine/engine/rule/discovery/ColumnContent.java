package dev.keymine.engine.rule.discovery;

import dev.keymine.lattice.ColumnRole;
import dev.keymine.lattice.ColumnShape.Kind;
import dev.keymine.lattice.ColumnShape.Origin;
import dev.keymine.lattice.ColumnStatistics;

/** What it means that two rows differ in a column. It never depends on the compared rows. */
enum ColumnContent {
  /**
   * A second insert of a row gets another value: the column is a time, or has the form of a
   * generated id.
   */
  GENERATED,
  /** The column may be either, so it shows neither duplicates nor different rows. */
  AMBIGUOUS,
  /** The rows are different. */
  CONTENT;

  /** People use no code of this length, which a ULID, a UUID and a hash have. */
  private static final int MIN_RANDOM_ID_BYTES = 20;

  /** The length of 20270131, and of every number in a Parquet file. */
  private static final int MIN_TIME_BYTES = 8;

  /** {@code isKey} tells whether {@code column} alone is a real key. */
  static ColumnContent classifyColumn(RuleJudge judge, int column, boolean isKey) {
    ColumnStatistics statistics = judge.getStatistics(column);
    Origin origin = statistics.shape().origin();
    Kind kind = statistics.shape().kind();
    ColumnRole role = judge.getRole(column);
    boolean isAssigned =
        role == ColumnRole.SEQUENCE
            || origin == Origin.COUNTER
            || (role == ColumnRole.CODE && statistics.maxValueBytes() >= MIN_RANDOM_ID_BYTES);
    if (origin == Origin.TIME || (isKey && isAssigned && !judge.isTime(column))) {
      return GENERATED;
    }
    boolean mayBeNumericTime =
        origin == Origin.UNKNOWN
            && (kind == Kind.INTEGER || kind == Kind.FRACTIONAL)
            && statistics.averageValueBytes() >= MIN_TIME_BYTES;
    // An email address and a random id are both unique.
    return judge.isTime(column)
            || mayBeNumericTime
            || (judge.isNearlyUnique(column) && role != ColumnRole.MEASURE)
        ? AMBIGUOUS
        : CONTENT;
  }
}
