package dev.keymine.engine.validation.region;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A screen of up to 32 columns. A pair passes if the weights of the columns on which it agrees
 * reach a threshold, below which a {@link ThresholdSearch} has found every LHS refuted. In a large
 * table, candidates are so long that almost no pair does.
 *
 * <p>A signature has eight <em>planes</em>, each with one bit of the code of every column.
 */
final class WeightScreen extends PairScreen {
  static final int MAX_COLUMN_COUNT = Integer.SIZE;
  static final int PLANE_COUNT = 8;
  static final double PC = 20 / 1000.0;

  // The bits of a plane whose columns have each bit of a weight.
  final int ones;
  final int twos;
  final int fours;

  /** By plane and record word, the bits that it takes. */
  private final long[][] recordBits = new long[PLANE_COUNT][];

  private final int totalWeight;

  /** By bit of the first word, the threshold of an RHS. The key bit has the highest. */
  private final int[] thresholds;

  /** The right-hand sides with a lower threshold. */
  private final long loweredRhs;

  WeightScreen(
      int branchIndex,
      List<PlanNode> exceptions,
      ColumnWeights weights,
      int[] thresholds,
      int[] offsets,
      int[] codeBits) {
    super(branchIndex, exceptions);
    this.thresholds = thresholds;
    int[] columns = weights.getColumns().toArray();
    ones = selectBits(columns, weights.ones());
    twos = selectBits(columns, weights.twos());
    fours = selectBits(columns, weights.fours());
    totalWeight = sumWeights(-1);
    for (int plane = 0; plane < PLANE_COUNT; plane++) {
      BitSet taken = new BitSet();
      for (int i = 0; i < columns.length; i++) {
        taken.set(offsets[i] + plane % codeBits[i]);
      }
      recordBits[plane] =
          Arrays.copyOf(
              taken.toLongArray(),
              (Arrays.stream(offsets).max().orElse(0) + PLANE_COUNT) / Long.SIZE + 1);
    }
    long lowered = 0;
    for (int bit = 0; bit < Long.SIZE; bit++) {
      lowered |= thresholds[bit] < thresholds[ItemBlock.KEY_BIT] ? 1L << bit : 0;
    }
    loweredRhs = lowered;
  }

  private static int selectBits(int[] columns, ColumnSet selected) {
    return IntStream.range(0, columns.length)
        .map(i -> selected.contains(columns[i]) ? 1 << i : 0)
        .sum();
  }

  @Override
  double getPairCost() {
    return PC;
  }

  @Override
  double getRowCost() {
    return 1.5;
  }

  @Override
  int getByteCount() {
    return PLANE_COUNT * recordBits[0].length * Long.BYTES + thresholds.length * Integer.BYTES;
  }

  @Override
  int getBlockSize() {
    return Signatures.MAX_BLOCK_SIZE;
  }

  int sumWeights(int planeBits) {
    return Integer.bitCount(planeBits & ones)
        + 2 * Integer.bitCount(planeBits & twos)
        + 4 * Integer.bitCount(planeBits & fours);
  }

  /** A pair that differs on an RHS has a row that differs on it from the scan's first row. */
  @Override
  void computeSignatures(long[] records, int[] rows, int start, Signatures group) {
    int stride = group.getStride();
    Arrays.fill(group.planes, 0, PLANE_COUNT * stride, 0);
    for (int i = 0; i < group.size; i++) {
      int threshold = thresholds[ItemBlock.KEY_BIT];
      for (long rest = loweredRhs & ~group.words[i]; rest != 0; rest &= rest - 1) {
        threshold = Math.min(threshold, thresholds[Long.numberOfTrailingZeros(rest)]);
      }
      group.planes[PLANE_COUNT * stride + i] = totalWeight - threshold + 1;
    }
    int[] shifts = new int[PLANE_COUNT];
    for (int w = 0; w < recordBits[0].length; w++) {
      boolean gathered = false;
      for (int plane = 0; plane < PLANE_COUNT; plane++) {
        long bits = recordBits[plane][w];
        if (bits != 0) {
          if (!gathered) {
            gatherWords(records, rows, start, w, group);
            gathered = true;
          }
          addBits(group, bits, shifts[plane], plane * stride);
          shifts[plane] += Long.bitCount(bits);
        }
      }
    }
  }

  private static void gatherWords(
      long[] records, int[] rows, int start, int word, Signatures group) {
    long[] words = group.words;
    for (int i = 0, size = group.size; i < size; i++) {
      words[i] = records[rows[start + i] + word];
    }
  }

  private static void addBits(Signatures group, long bits, int shift, int offset) {
    long[] words = group.words;
    int[] planes = group.planes;
    for (int i = 0, size = group.size; i < size; i++) {
      planes[offset + i] |= (int) Long.compress(words[i], bits) << shift;
    }
  }

  @Override
  int screenPairs(Kernels kernels, Signatures group, int start, int end) {
    int count = 0;
    for (int block = start; block < end; block += Signatures.MAX_BLOCK_SIZE) {
      count = listPairs(group, block, kernels.matchBlock(this, group, block), count);
    }
    return count;
  }

  private static int listPairs(Signatures group, int block, int matchCount, int start) {
    long[] matches = group.matches;
    int count = start;
    // One pair of each match at a time, which needs no branch.
    for (int remainingCount = matchCount; remainingCount > 0; ) {
      long[] pairs = group.reservePairs(count + remainingCount);
      int keptCount = 0;
      for (int i = 0; i < remainingCount; i++) {
        long match = matches[i];
        int earlier = block + Long.numberOfTrailingZeros(match);
        pairs[count] = (match & -(1L << 32)) | earlier;
        count += (earlier - (int) (match >>> 32)) >>> 31;
        int rest = (int) (match & (match - 1));
        matches[keptCount] = match & (match - 1);
        keptCount += (rest | -rest) >>> 31;
      }
      remainingCount = keptCount;
    }
    return count;
  }
}
