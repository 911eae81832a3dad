package dev.keymine.engine.incremental.protocol;

import dev.keymine.common.Compute;
import dev.keymine.common.Hashes;
import dev.keymine.engine.job.JobTag;
import dev.keymine.lattice.PackedSets;
import dev.keymine.rpc.BulkRequest;
import dev.keymine.rpc.Request;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The requests by which each worker passes its witnesses on to a later snapshot. */
public final class WitnessRequests {
  private WitnessRequests() {}

  /**
   * Makes a worker copy those of its witnesses of {@code source} whose rows are not deleted, so
   * that they are facts about {@code target} too.
   *
   * @param sourceEncodingId the encoding under which the digests of {@code deletedRows} are taken
   * @param deletedRows for each kind of digest that is to be kept
   */
  public record InheritWitnesses(
      JobTag tag,
      BaselineRequests.Key source,
      String sourceEncodingId,
      BaselineRequests.Key target,
      String targetEncodingId,
      List<DeletedRows> deletedRows)
      implements Request<InheritedCounts> {}

  /** The reply to {@link InheritWitnesses}, by kind of digest. */
  public record InheritedCounts(long[] witnessCounts) {}

  /**
   * The digests of all deleted rows, less their low {@code shift} bits. A row whose prefix is not
   * among them was not deleted, so a collision can only lose a witness.
   */
  public record DeletedRows(int[] digestColumnIndexes, int shift, PackedSets prefixes) {
    /** One of at least 65,536 other rows seems deleted. */
    private static final int MARGIN_BITS = 16;

    private static final int MIN_PREFIX_BITS = 32;

    public static DeletedRows create(int[] digestColumnIndexes, long[] digests, Compute compute) {
      int shift =
          Math.min(
              Long.SIZE - MIN_PREFIX_BITS, Long.numberOfLeadingZeros(digests.length) - MARGIN_BITS);
      long[][] prefixes = {Arrays.stream(digests).map(digest -> digest >>> shift).toArray()};
      return new DeletedRows(digestColumnIndexes, shift, PackedSets.packSets(prefixes, compute));
    }
  }

  /**
   * Reads the agree sets of some inherited witnesses, from the byte {@code offset} of their file
   * on.
   */
  public record ReadWitnessedSets(JobTag tag, BaselineRequests.Key key, SetSlice slice, long offset)
      implements Request<WitnessedSets>, BulkRequest {}

  /** The word-major reply to {@link ReadWitnessedSets}; {@code nextOffset} is -1 at the end. */
  public record WitnessedSets(List<long[][]> lists, long nextOffset) {}

  /** One of {@code count} hash ranges of agree sets. */
  public record SetSlice(int index, int count) {
    /** Returns the indexes of those word-major {@code sets} that are in this slice. */
    public BitSet findMembers(long[][] sets) {
      BitSet members = new BitSet(sets[0].length);
      for (int i = 0; i < sets[0].length; i++) {
        long hash = 0;
        for (long[] words : sets) {
          hash = Hashes.addWord(hash, words[i]);
        }
        if (((hash >>> 32) * count) >>> 32 == index) {
          members.set(i);
        }
      }
      return members;
    }

    /** Returns the word-major {@code sets} at {@code indexes}. */
    public static long[][] gatherSets(long[][] sets, BitSet indexes) {
      return indexes.cardinality() == sets[0].length
          ? sets
          : Arrays.stream(sets)
              .map(words -> indexes.stream().mapToLong(i -> words[i]).toArray())
              .toArray(long[][]::new);
    }
  }
}
