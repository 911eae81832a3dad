package dev.keymine.engine.encoding.values;

/** The lengths of the values of a block. */
public record LengthStatistics(int nullCount, int valueBytes, int maxLength) {
  public static LengthStatistics computeStatistics(int[] lengths, int count) {
    int nullCount = 0;
    int lengthSum = 0;
    int maxLength = 0;
    for (int i = 0; i < count; i++) {
      nullCount += lengths[i] >>> 31;
      lengthSum += lengths[i];
      maxLength = Math.max(maxLength, lengths[i]);
    }
    // Each NULL has added -1.
    return new LengthStatistics(nullCount, lengthSum + nullCount, maxLength);
  }
}
