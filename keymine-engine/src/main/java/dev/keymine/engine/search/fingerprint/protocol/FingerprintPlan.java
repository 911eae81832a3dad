package dev.keymine.engine.search.fingerprint.protocol;

import dev.keymine.common.Hashes;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;

/**
 * How the rows become records for the check of one item, and which partitions a wave covers.
 *
 * <p>A row's <em>fingerprint</em> is its {@code key}, permuted within {@code key.bits()} bits. From
 * the highest bit down it consists of the partition, the suffix and the prefix. A record is the
 * prefix, the suffix, a NULL flag if {@link #hasNullFlag}, and the codes of the right-hand side.
 * Reducers first fetch only prefixes, and then the rest of the records whose prefix repeats.
 *
 * <p>For example, 4 billion rows have a 64-bit key, 11 partition bits and 25 prefix bits. A worker
 * with 20 million rows sends 14 bits for each prefix, and one record in 17 is fetched.
 *
 * @param layout has no columns for the check of a key
 * @param nullsDistinct whether NULL equals nothing, so that rows with a NULL in the key are dropped
 */
public record FingerprintPlan(
    ShuffleKey key,
    RecordLayout layout,
    boolean nullsDistinct,
    int partitionBits,
    int prefixBits,
    int startPartition,
    int endPartition) {
  public static final int MAX_PARTITION_BITS = 14;
  public static final int MAX_PREFIX_BITS = 30;

  private static final long FIRST_INVERSE = invertOdd(Hashes.MULTIPLIER);
  private static final long SECOND_INVERSE = invertOdd(Hashes.SECOND_MULTIPLIER);

  /** Creates a plan of all partitions. Both bit counts are reduced to what the key has. */
  public static FingerprintPlan create(
      ShuffleKey key,
      int[] rhsColumnIndexes,
      int[] rhsCodeBits,
      boolean nullsDistinct,
      int partitionBits,
      int prefixBits) {
    int keptPartitionBits = Math.clamp(partitionBits, 0, Math.min(key.bits(), MAX_PARTITION_BITS));
    int remainderBits = key.bits() - keptPartitionBits;
    boolean nullFlag = nullsDistinct && rhsColumnIndexes.length > 0;
    if (nullFlag && remainderBits == Long.SIZE) {
      // The flag must be in the first word.
      return create(key, rhsColumnIndexes, rhsCodeBits, true, 1, prefixBits);
    }
    return new FingerprintPlan(
        key,
        RecordLayout.create(remainderBits + (nullFlag ? 1 : 0), rhsColumnIndexes, rhsCodeBits),
        nullsDistinct,
        keptPartitionBits,
        Math.clamp(prefixBits, 0, Math.min(remainderBits, MAX_PREFIX_BITS)),
        0,
        1 << keptPartitionBits);
  }

  public FingerprintPlan selectPartitions(int start, int end) {
    return new FingerprintPlan(key, layout, nullsDistinct, partitionBits, prefixBits, start, end);
  }

  public int getPartitionCount() {
    return endPartition - startPartition;
  }

  /** Returns the share of all fingerprints that the plan's partitions have. */
  public double getFraction() {
    return (double) getPartitionCount() / (1 << partitionBits);
  }

  /** Returns whether any two rows with one fingerprint conflict. */
  public boolean checksKey() {
    return layout.columnIndexes().length == 0;
  }

  /** Returns whether a record flags a NULL in its codes, which conflicts with an equal record. */
  public boolean hasNullFlag() {
    return nullsDistinct && !checksKey();
  }

  /** Returns the bits of a fingerprint that are in its record: the prefix and the suffix. */
  public int getRemainderBits() {
    return key.bits() - partitionBits;
  }

  /** Returns the size of a record without its prefix. */
  public int getTailBytes() {
    return Math.ceilDiv(layout.offsets()[layout.columnIndexes().length] - prefixBits, Byte.SIZE);
  }

  /** Replaces the first {@code count} keys by their fingerprints. */
  public void convertToFingerprints(long[] keys, int count) {
    long mask = RecordLayout.createMask(key.bits());
    int shift = Math.ceilDiv(key.bits(), 2);
    for (int i = 0; i < count; i++) {
      long mixed = keys[i] * Hashes.MULTIPLIER & mask;
      mixed = (mixed ^ mixed >>> shift) * Hashes.SECOND_MULTIPLIER & mask;
      keys[i] = mixed ^ mixed >>> shift;
    }
  }

  /** Returns the key of a record of {@code partition} that starts with {@code firstWord}. */
  public long restoreKey(int partition, long firstWord) {
    long mask = RecordLayout.createMask(key.bits());
    int shift = Math.ceilDiv(key.bits(), 2);
    long mixed =
        ((long) partition << getRemainderBits())
            | (firstWord & RecordLayout.createMask(getRemainderBits()));
    mixed = (mixed ^ mixed >>> shift) * SECOND_INVERSE & mask;
    return (mixed ^ mixed >>> shift) * FIRST_INVERSE & mask;
  }

  /** Returns the inverse modulo 2^64. Each step of Newton's method doubles the correct bits. */
  private static long invertOdd(long value) {
    long inverse = value;
    for (int correctBits = 3; correctBits < Long.SIZE; correctBits *= 2) {
      inverse *= 2 - value * inverse;
    }
    return inverse;
  }
}
