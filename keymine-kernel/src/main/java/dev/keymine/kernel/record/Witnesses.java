package dev.keymine.kernel.record;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Hashes;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.SetList;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Agree sets, each with a digest of each of the two rows that it came from. A later job finds the
 * rows again by their digests and compares their codes, so a collision only loses a witness.
 *
 * @param agreeSets word-major
 */
public record Witnesses(long[][] agreeSets, long[] firstDigests, long[] secondDigests) {
  public int size() {
    return firstDigests.length;
  }

  /**
   * Compares each row of {@code first} with the row of {@code second} at the same position. Bit
   * {@code i + 1} of an agree set stands for the table column {@code columnIndexes[i]}.
   */
  public static Witnesses compareRows(
      CodeSource first,
      CodeSource second,
      int[] columnIndexes,
      int[] digestColumnIndexes,
      boolean nullsDistinct) {
    int count = first.getRowCount();
    Witnesses pairs =
        new Witnesses(
            new long[columnIndexes.length / Long.SIZE + 1][count],
            new long[count],
            new long[count]);
    long unequalCode = nullsDistinct ? CodeSource.NULL_CODE : -1;
    for (int bit = 1; bit <= columnIndexes.length; bit++) {
      long[] firstCodes = first.readColumn(columnIndexes[bit - 1]);
      long[] secondCodes = second.readColumn(columnIndexes[bit - 1]);
      long[] words = pairs.agreeSets[bit >>> 6];
      for (int i = 0; i < count; i++) {
        words[i] |=
            (firstCodes[i] == secondCodes[i] && firstCodes[i] != unequalCode ? 1L : 0) << bit;
      }
    }
    computeDigests(first, digestColumnIndexes, pairs.firstDigests);
    computeDigests(second, digestColumnIndexes, pairs.secondDigests);
    return pairs;
  }

  /** Writes a digest of the codes of {@code columnIndexes} for each of {@code rows}. */
  public static void computeDigests(CodeSource rows, int[] columnIndexes, long[] digests) {
    int rowCount = rows.getRowCount();
    Arrays.fill(digests, 0, rowCount, 0);
    for (int columnIndex : columnIndexes) {
      long[] codes = rows.readColumn(columnIndex);
      for (int i = 0; i < rowCount; i++) {
        digests[i] = extendDigest(digests[i], codes[i]);
      }
    }
  }

  /** Returns the digest of some {@code fields} of the word-aligned record at {@code start}. */
  public static long computeDigest(RecordLayout layout, long[] records, int start, int[] fields) {
    long digest = 0;
    for (int field : fields) {
      digest = extendDigest(digest, layout.readField(records, start, field));
    }
    return digest;
  }

  /** Adds the code of the next column to a row's digest, which starts at 0. */
  public static long extendDigest(long digest, long code) {
    return (Long.rotateLeft(digest, 29) ^ code) * Hashes.MULTIPLIER;
  }

  /** Collects witnesses. Thread-safe. */
  public static final class Builder {
    @GuardedBy("this")
    private final SetList agreeSets;

    @GuardedBy("this")
    private final SetList digests = new SetList(2);

    public Builder(int wordCount) {
      agreeSets = new SetList(wordCount);
    }

    public synchronized void addWitness(long[] agreeSet, long firstDigest, long secondDigest) {
      agreeSets.add(agreeSet);
      digests.add(new long[] {firstDigest, secondDigest});
    }

    /** Adds those of {@code source} whose agree set {@code filter} accepts, and counts them. */
    public int addAll(Witnesses source, Predicate<long[]> filter) {
      int count = 0;
      for (int i = 0; i < source.size(); i++) {
        long[] agreeSet = ColumnSet.read(source.agreeSets, i).words();
        if (filter.test(agreeSet)) {
          addWitness(agreeSet, source.firstDigests[i], source.secondDigests[i]);
          count++;
        }
      }
      return count;
    }

    public synchronized Witnesses build() {
      long[][] pairs = digests.toArrays();
      return new Witnesses(agreeSets.toArrays(), pairs[0], pairs[1]);
    }
  }
}
