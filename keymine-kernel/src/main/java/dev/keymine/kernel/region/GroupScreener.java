package dev.keymine.kernel.region;

import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.region.ScoreFilter.RareRhs;
import java.util.Arrays;

/** One thread's application of {@link PairScreen}s to groups, one tile of rows after another. */
final class GroupScreener {
  private static final int BLOCK_SIZE = BitPlanes.BLOCK_SIZE;
  private static final int MASK_COUNT = BitPlanes.MASK_COUNT;

  /** Times the bits of the words of one row, those of all rows in a word. */
  private static final long BYTE_ONES = 0x0101010101010101L;

  /** The usual code of a column is the majority of this many rows. */
  private static final int VOTE_COUNT = 15;

  private final RoundState round;
  private final PairFilter filter;
  private final BitPlanes planes = new BitPlanes();

  /** By row of a block, the rows of the tile with which it passes. */
  private final long[] masks = new long[BitPlanes.SCORED_WORD_COUNT];

  /** Words of masks that are not zero, each followed by its row and the index of its first bit. */
  private final long[] listedMasks = new long[2 * (MASK_COUNT + 1)];

  private final long[] codes = new long[BitPlanes.TILE_SIZE];

  /** Agree sets, each followed by its rows. */
  private final SetBuffer pairs;

  private final int[] openIndexes = new int[PairFilter.BATCH_SIZE + MASK_COUNT];

  /** The rows of the group by ascending threshold, and by threshold the end of its rows. */
  private int[] rows = {};

  private final int[] thresholdEnds = new int[ScoreFilter.MAX_THRESHOLD + 2];
  private byte[] thresholds = {};
  private long scorePassCount;
  private long patternPassCount;

  /** In the unit of {@link RoundResult#workCount}. */
  long workCount;

  GroupScreener(RoundState round, PairFilter filter) {
    this.round = round;
    this.filter = filter;
    pairs = new SetBuffer(round.comparator.setWordCount + 1);
    pairs.reserveSets(openIndexes.length + SearchKernel.BLOCK_WORD_COUNT);
  }

  /**
   * Hands to the filter the passing pairs of {@code group} that have one of its first {@code
   * partnerCount} rows. It leaves out the rest once the round is cancelled, or once over {@code
   * maxPassCount} pairs have passed the scores. Only the latter returns false.
   */
  boolean screenGroup(
      PairScreen screen,
      RecordArray records,
      int[] groupRows,
      GroupStack.Group group,
      int partnerCount,
      long maxPassCount) {
    int size = group.getSize();
    sortRows(screen.scores, records, groupRows, group, partnerCount < size - 1);
    SearchKernel kernel = round.kernels.getKernel();
    planes.loadRows(kernel, screen.scores, records, rows, size);
    scorePassCount = 0;
    patternPassCount = 0;
    int tile = 0;
    for (;
        tile < size && scorePassCount <= maxPassCount && !round.isCancelled();
        tile += BitPlanes.TILE_SIZE) {
      int tileEnd = Math.min(size, tile + BitPlanes.TILE_SIZE);
      int rowEnd = Math.min(partnerCount, tileEnd - 1);
      planes.fillTile(kernel, tile, tileEnd);
      for (int block = 0; block < rowEnd; block += BLOCK_SIZE) {
        int maskCount = scoreBlock(block, Math.min(rowEnd, block + BLOCK_SIZE), tile, tileEnd);
        while (maskCount > 0) {
          maskCount = listPairs(maskCount);
          if (pairs.size >= PairFilter.BATCH_SIZE) {
            flushPairs(screen, records, group.node());
          }
        }
      }
    }
    flushPairs(screen, records, group.node());
    screen.updatePassRates(
        GroupMethod.countPairs(size, partnerCount),
        (double) scorePassCount,
        (double) patternPassCount);
    workCount +=
        scorePassCount + (long) GroupMethod.estimateScoringCost(screen.scores, size, partnerCount);
    return tile >= size || round.isCancelled();
  }

  /**
   * Orders the rows so that the earlier row of each pair has its threshold. A pair differs on a
   * rare RHS only if one of its rows lacks the usual code.
   *
   * @param keepsOrder whether all rows get the lowest threshold instead
   */
  private void sortRows(
      ScoreFilter scores,
      RecordArray records,
      int[] groupRows,
      GroupStack.Group group,
      boolean keepsOrder) {
    int size = group.getSize();
    if (rows.length < size) {
      rows = new int[Integer.highestOneBit(2 * size - 1)];
      thresholds = new byte[rows.length];
    }
    Arrays.fill(thresholdEnds, 0);
    int minThreshold = scores.findMinThreshold(group.constants());
    if (keepsOrder || minThreshold == scores.threshold) {
      System.arraycopy(groupRows, group.start(), rows, 0, size);
      Arrays.fill(thresholdEnds, minThreshold, thresholdEnds.length, size);
      return;
    }
    Arrays.fill(thresholds, 0, size, (byte) scores.threshold);
    for (RareRhs rare : scores.rareRhs) {
      if (!group.constants().contains(rare.column())) {
        lowerThresholds(rare, records, groupRows, group);
      }
    }
    for (int i = 0; i < size; i++) {
      thresholdEnds[thresholds[i] + 1]++;
    }
    for (int threshold = 1; threshold < thresholdEnds.length; threshold++) {
      thresholdEnds[threshold] += thresholdEnds[threshold - 1];
    }
    for (int i = 0; i < size; i++) {
      rows[thresholdEnds[thresholds[i]]++] = groupRows[group.start() + i];
    }
  }

  private void lowerThresholds(
      RareRhs rare, RecordArray records, int[] groupRows, GroupStack.Group group) {
    long usualCode = findUsualCode(rare.column(), records, groupRows, group);
    for (int start = 0; start < group.getSize(); start += codes.length) {
      int count = Math.min(codes.length, group.getSize() - start);
      records.readCodes(groupRows, group.start() + start, count, rare.column(), codes);
      for (int i = 0; i < count; i++) {
        long difference = codes[i] ^ usualCode;
        int equal = (int) (((difference - 1) & ~difference) >>> 63);
        thresholds[start + i] =
            (byte)
                Math.min(
                    thresholds[start + i], rare.threshold() + equal * ScoreFilter.MAX_THRESHOLD);
      }
    }
  }

  /**
   * Returns the majority code of a sample if there is one, and any other if not. The sample spans
   * the group, since adjacent rows are often lines of one document.
   */
  private long findUsualCode(
      int column, RecordArray records, int[] groupRows, GroupStack.Group group) {
    int count = Math.min(group.getSize(), VOTE_COUNT);
    int stride = group.getSize() / count;
    for (int i = 0; i < count; i++) {
      rows[i] = groupRows[group.start() + i * stride];
    }
    records.readCodes(rows, 0, count, column, codes);
    long code = 0;
    for (int i = 0, lead = 0; i < count; i++) {
      code = lead == 0 ? codes[i] : code;
      lead += code == codes[i] ? 1 : -1;
    }
    // Two distinct NULLs differ, so no row may count as usual for having one.
    return round.comparator.nullsDistinct && code == CodeSource.NULL_CODE ? -1 : code;
  }

  /**
   * Scores the rows from {@code start} to {@code end} against the later rows of a tile, and returns
   * the number of {@link #listedMasks}.
   */
  private int scoreBlock(int start, int end, int tile, int tileEnd) {
    planes.selectBlock(start, end);
    Arrays.fill(masks, MASK_COUNT, masks.length, 0);
    int firstWord = Math.max(0, start - tile) / Long.SIZE;
    int endWord = Math.ceilDiv(tileEnd - tile, Long.SIZE);
    boolean isTimed = round.kernels.getRequestedLoops() == KernelSelector.Loops.NONE;
    long startNanos = isTimed ? System.nanoTime() : 0;
    for (int threshold = 0, from = start; from < end; threshold++) {
      int to = Math.min(end, thresholdEnds[threshold]);
      if (to > from) {
        round
            .kernels
            .getScoringKernel()
            .scorePairs(planes, from - start, to - start, threshold, firstWord, endWord, masks);
        from = to;
      }
    }
    if (isTimed) {
      round.kernels.countScoringTime(System.nanoTime() - startNanos);
    }
    for (int i = 0; start >= tile && i < end - start; i++) {
      masks[i * BitPlanes.TILE_WORD_COUNT + firstWord] &= -2L << i;
    }
    return listMasks(start, tile, ((1L << endWord) - (1L << firstWord)) * BYTE_ONES);
  }

  /** Lists the nonzero masks of the block at {@code start} that {@code selection} has a bit for. */
  private int listMasks(int start, int tile, long selection) {
    long[] source = masks;
    long[] target = listedMasks;
    int position = 0;
    for (int i = 0; i < MASK_COUNT; i += Long.SIZE) {
      for (long rest = source[MASK_COUNT + (i >>> 6)] & selection; rest != 0; rest &= rest - 1) {
        int index = i + Long.numberOfTrailingZeros(rest);
        long mask = source[index];
        target[position] = mask;
        target[position + 1] =
            (long) rows[start + (index >>> 3)] << 32 | (tile + (index & 7) * Long.SIZE);
        position += -Long.bitCount(mask) >>> 30 & 2;
      }
    }
    return position / 2;
  }

  /** Lists one pair of each listed mask, and returns the number of masks that have more. */
  private int listPairs(int maskCount) {
    long[] target = pairs.words[pairs.words.length - 1];
    long[] listed = listedMasks;
    int[] others = rows;
    int offset = pairs.size;
    int position = 0;
    for (int i = 0; i < maskCount; i++) {
      long mask = listed[2 * i];
      long origin = listed[2 * i + 1];
      target[offset + i] =
          (origin & -1L << 32) | others[(int) origin + Long.numberOfTrailingZeros(mask)];
      mask &= mask - 1;
      listed[position] = mask;
      listed[position + 1] = origin;
      position += -Long.bitCount(mask) >>> 30 & 2;
    }
    pairs.size += maskCount;
    return position / 2;
  }

  private void flushPairs(PairScreen screen, RecordArray records, PlanNode node) {
    // The filter compares the open pairs again, so only the columns of the table must be exact.
    if (screen.patterns.readsAnyColumn(records.comparator.trailingColumns)) {
      records.comparePairs(pairs, 0);
    } else {
      records.comparator.compareLeadingColumns(records.words, pairs, 0);
    }
    int count = screen.patterns.listOpenPairs(pairs, openIndexes);
    long[] source = pairs.words[pairs.words.length - 1];
    for (int start = 0; start < count; start += PairFilter.MAX_ADDED_COUNT) {
      int end = Math.min(count, start + PairFilter.MAX_ADDED_COUNT);
      int offset = filter.addPairs(node, end - start) - start;
      long[] target = filter.getRows();
      for (int i = start; i < end; i++) {
        target[offset + i] = source[openIndexes[i]];
      }
    }
    scorePassCount += pairs.size;
    patternPassCount += count;
    pairs.size = 0;
  }
}
