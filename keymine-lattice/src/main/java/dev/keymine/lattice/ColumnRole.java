package dev.keymine.lattice;

/**
 * What the form of a column's values says about its use, from the most to the least suitable as a
 * key. A column without repeated values gives no rate of collisions, so the form stands in for one.
 */
public enum ColumnRole {
  /** Integers with small gaps. */
  SEQUENCE,
  /** Text without spaces, of one length. */
  CODE,
  /** Numbers or times that are too close together to differ by chance. */
  DENSE,
  /** Other text without spaces. */
  TOKEN,
  /** Values of an unknown form or spacing. */
  OTHER,
  /** Text with spaces. */
  TEXT,
  /** Integers or times that are far enough apart to differ by chance. */
  SPARSE,
  /** Numbers with a fractional part. */
  MEASURE;

  /** Where chance predicts this many collisions, fewer than 1 in 20,000 columns have none. */
  private static final double MIN_COLLISION_COUNT = 10;

  /** Words that are not assigned to be unique would have repeated among this many values. */
  private static final long MIN_UNIQUE_TOKEN_COUNT = 100;

  /** Values with at most this spacing are assigned, however few they are. */
  private static final double MAX_CONSECUTIVE_SPACING = 2;

  /** Random integers with at most this spacing collide in more than a few rows, and are no key. */
  private static final double MAX_SEQUENCE_SPACING = 16;

  /** Consecutive numbers fill at least this share of the numbers of their mean length. */
  private static final double MIN_DENSITY = 0.05;

  /** Returns the role of a column with about {@code valueCount} distinct values. */
  public static ColumnRole classifyColumn(ColumnStatistics column, long valueCount) {
    boolean hasOneLength = column.maxValueBytes() - column.averageValueBytes() < 0.01;
    double spacing = column.shape().estimateSpacing(valueCount);
    return switch (column.shape().kind()) {
      case FRACTIONAL -> MEASURE;
      case TOKEN -> hasOneLength ? CODE : TOKEN;
      case TEXT -> TEXT;
      case INTEGER, TEMPORAL -> {
        if (spacing == 0) {
          yield OTHER;
        } else if (spacing > MAX_CONSECUTIVE_SPACING
            && valueCount / (2 * spacing) < MIN_COLLISION_COUNT) {
          yield SPARSE;
        }
        yield column.shape().kind() == ColumnShape.Kind.INTEGER && spacing <= MAX_SEQUENCE_SPACING
            ? SEQUENCE
            : DENSE;
      }
      case UNKNOWN -> {
        // Every number of a Parquet file has 8 bytes.
        if (column.maxValueBytes() == Long.BYTES && hasOneLength) {
          yield OTHER;
        } else if (valueCount >= MIN_DENSITY * Math.pow(10, column.averageValueBytes())) {
          yield SEQUENCE;
        }
        yield hasOneLength ? CODE : OTHER;
      }
    };
  }

  /** Returns whether it is more than chance that none of {@code valueCount} values repeats. */
  public boolean identifiesValues(long valueCount) {
    return compareTo(DENSE) <= 0 || (this == TOKEN && valueCount >= MIN_UNIQUE_TOKEN_COUNT);
  }
}
