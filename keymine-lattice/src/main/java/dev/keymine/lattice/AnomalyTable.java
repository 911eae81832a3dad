package dev.keymine.lattice;

/**
 * Looks up the heaviest {@link Anomaly} of a pair of rows by the few columns that anomalies name.
 */
public final class AnomalyTable {
  /** The most columns that the anomalies of one validation name; it bounds the table. */
  public static final int MAX_COLUMN_COUNT = 12;

  private final long[] columns;
  private final byte[] weights;

  public AnomalyTable(Anomaly[] anomalies, int wordCount) {
    ColumnSet named = new ColumnSet(new long[wordCount]);
    for (Anomaly anomaly : anomalies) {
      named = named.with(anomaly.equalColumn(), anomaly.differentColumn());
    }
    columns = named.words();
    weights = new byte[1 << named.size()];
    for (Anomaly anomaly : anomalies) {
      int equalBit =
          getIndex(new ColumnSet(new long[wordCount]).with(anomaly.equalColumn()).words());
      int differentBit =
          getIndex(new ColumnSet(new long[wordCount]).with(anomaly.differentColumn()).words());
      // Visits the indexes that have the equal bit and lack the different bit.
      int fixedBits = equalBit | differentBit;
      for (int free = 0; free < weights.length; free = ((free | fixedBits) + 1) & ~fixedBits) {
        weights[free | equalBit] = (byte) Math.max(weights[free | equalBit], anomaly.weight());
      }
    }
  }

  /** Returns the largest weight of the anomalies that {@code agreeSet} has, or 0. */
  public int weighPair(long[] agreeSet) {
    return weights[getIndex(agreeSet)];
  }

  private int getIndex(long[] set) {
    long index = Long.compress(set[0], columns[0]);
    for (int w = 1; w < columns.length; w++) {
      index = index << Long.bitCount(columns[w]) | Long.compress(set[w], columns[w]);
    }
    return (int) index;
  }
}
