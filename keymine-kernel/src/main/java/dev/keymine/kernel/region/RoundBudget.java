package dev.keymine.kernel.region;

/**
 * The resources of one round. A small memory pool gets smaller chunks, and then fewer threads.
 *
 * @param treeBytes the size at which a {@link PlanTree} is replaced by an empty one
 * @param maxWitnessCount the task's witness budget, or fewer if the threads' copies need that
 * @param maxSharedGroupSize the rows, of all groups together, of which every thread can hold a copy
 * @param maxCopiedRowCount the rows of which every thread can hold aligned records
 * @param largeCopyRowCount the rows by which all larger copies together may exceed that
 * @param maxScreenedSize the most rows of a screened group; 0 if the threads have no memory for
 *     screens
 * @param maxTableColumnCount the most columns of a {@link PatternTable}
 * @param totalBytes what the round must reserve, beyond that of its records
 */
record RoundBudget(
    RoundLimits limits,
    int threadCount,
    long treeBytes,
    long maxPendingPairCount,
    long maxWitnessCount,
    long maxSharedGroupSize,
    int maxCopiedRowCount,
    int largeCopyRowCount,
    int maxScreenedSize,
    int maxTableColumnCount,
    long totalBytes) {
  /**
   * The threads of a round get this fraction of the pool, and its lists of rows and large copies as
   * much again. Three rounds must fit beside their records.
   */
  private static final int THREAD_DIVISOR = 24;

  /** Its plans get at most this fraction, and its pending pairs as much again. */
  private static final int TREE_DIVISOR = 48;

  private static final int MIN_CHUNK_ROW_COUNT = 128;

  /** The arrays of the splitter, of the filter and of the combiner. */
  private static final int BYTES_PER_CHUNK_ROW = 200;

  /** A thread's sample of pairs and its bit planes. */
  private static final int FIXED_SCREEN_BYTES = 512 << 10;

  /** The indexes of a row's planes. */
  private static final int BYTES_PER_SCREENED_ROW = 96;

  /** A screened group has at most this many chunks. */
  private static final int SCREENED_CHUNK_COUNT = 4;

  /** A round affords a table with this many patterns for each row. */
  private static final int PATTERNS_PER_ROW = 256;

  /** A thread keeps the arrays of its own copy while it searches a part of another thread's. */
  private static final int RECORD_COPIES_PER_THREAD = 2;

  private static final int MAX_COPIED_WORD_COUNT = 1 << 28;

  private static final int FIXED_THREAD_BYTES = 128 << 10;

  /**
   * The rows of a partition are listed once for each column of the path that keeps most of them.
   */
  private static final int BYTES_PER_PARTITION_ROW = 24;

  /** A thread that takes over a group lists its rows, with room for its pieces. */
  private static final int BYTES_PER_SHARED_ROW = 10;

  /**
   * A thread's copies of the agree sets shrink with each column of the path, and add up to this.
   */
  private static final int SET_COPIES_PER_THREAD = 1;

  /** The index with its bitmaps, and the plan of the whole region or the sort of the index. */
  private static final int SHARED_SET_COPIES = 5;

  /** The round's own witnesses get this fraction of the pool, which few rounds use. */
  private static final int WITNESS_DIVISOR = 8;

  /**
   * Growing lists of a witness: the index and its sort, its rows, and each thread's selections and
   * plans.
   */
  private static final int SHARED_WITNESS_COPIES = 8;

  private static final int WITNESS_COPIES_PER_THREAD = 3;

  private static final int MAX_TREE_BYTES_PER_ROW = 1 << 14;

  private static final int MAX_STOPPED_PAIR_COUNT = 1 << 15;

  /** The {@link StoppedPairs} of all threads hold this fraction of {@link #maxPendingPairCount}. */
  private static final int STOPPED_PAIR_DIVISOR = 4;

  long getMaxStoppedPairCount() {
    return Math.min(
        MAX_STOPPED_PAIR_COUNT, maxPendingPairCount / STOPPED_PAIR_DIVISOR / threadCount);
  }

  static RoundBudget create(
      RoundTask task,
      long setCount,
      long rowCount,
      int maxPartitionRowCount,
      long poolBytes,
      int availableThreadCount) {
    long setBytes = (long) Long.BYTES * task.agreeSets().length;
    long coverBytes = setBytes * setCount;
    long shareBytes = poolBytes / THREAD_DIVISOR;
    RoundLimits limits = task.limits();
    int alignedWordCount = RecordAligner.countPaddedWords(task.layout());
    long copiedRowBytes =
        RECORD_COPIES_PER_THREAD * ((long) Long.BYTES * alignedWordCount + Integer.BYTES);
    long chunkRowBytes = copiedRowBytes + BYTES_PER_CHUNK_ROW;
    int chunkRowCount =
        (int)
            Math.min(
                Math.min(limits.chunkRowCount(), Math.max(2, rowCount)),
                Math.max(
                    MIN_CHUNK_ROW_COUNT, shareBytes / availableThreadCount / 2 / chunkRowBytes));
    long threadBytes =
        FIXED_THREAD_BYTES + chunkRowBytes * chunkRowCount + SET_COPIES_PER_THREAD * coverBytes;
    int threadCount = Math.clamp(shareBytes / threadBytes, 1, availableThreadCount);
    // Screens take what they need of the threads' spare memory, and copies of records the rest.
    long screenBytes = shareBytes / threadCount - threadBytes - FIXED_SCREEN_BYTES;
    int maxScreenedSize =
        Math.clamp(
            screenBytes / 4 / BYTES_PER_SCREENED_ROW,
            0,
            Math.min(maxPartitionRowCount, SCREENED_CHUNK_COUNT * limits.chunkRowCount()));
    long maxPatternCount = Math.min(screenBytes / 2 / Long.BYTES, PATTERNS_PER_ROW * rowCount);
    int maxTableColumnCount =
        Math.clamp(
            Math.getExponent((double) Math.max(1, maxPatternCount)),
            0,
            PatternTable.MAX_COLUMN_COUNT);
    if (maxScreenedSize > 0) {
      threadBytes +=
          FIXED_SCREEN_BYTES
              + (long) BYTES_PER_SCREENED_ROW * maxScreenedSize
              + ((long) Long.BYTES << maxTableColumnCount);
    }
    if (maxScreenedSize == 0 && limits.forcesScreens()) {
      maxScreenedSize = SCREENED_CHUNK_COUNT * chunkRowCount;
      maxTableColumnCount = Math.getExponent((double) maxScreenedSize);
    }
    int maxCopiedRowCount =
        Math.clamp(
            Math.min(
                chunkRowCount + (shareBytes / threadCount - threadBytes) / copiedRowBytes,
                Math.min(maxPartitionRowCount, MAX_COPIED_WORD_COUNT / alignedWordCount)),
            chunkRowCount,
            Integer.MAX_VALUE);
    threadBytes += copiedRowBytes * (maxCopiedRowCount - chunkRowCount);
    long rowBytes =
        Math.min(
            shareBytes,
            BYTES_PER_PARTITION_ROW
                * Math.min(rowCount, (long) threadCount * maxPartitionRowCount));
    // Each branch of a group that is not copied would copy all its rows again.
    long largeCopyRowBytes = copiedRowBytes / RECORD_COPIES_PER_THREAD;
    int largeCopyRowCount =
        maxPartitionRowCount <= maxCopiedRowCount
            ? 0
            : Math.clamp(
                Math.min(rowCount, (shareBytes - rowBytes) / largeCopyRowBytes),
                0,
                Math.max(0, MAX_COPIED_WORD_COUNT / alignedWordCount - maxCopiedRowCount));
    rowBytes += largeCopyRowBytes * largeCopyRowCount;
    long treeBytes = Math.min(poolBytes / TREE_DIVISOR, MAX_TREE_BYTES_PER_ROW * rowCount);
    long witnessBytes =
        setBytes * (SHARED_WITNESS_COPIES + WITNESS_COPIES_PER_THREAD * threadCount);
    return new RoundBudget(
        new RoundLimits(
            chunkRowCount,
            limits.maxPairedGroupSize(),
            limits.planCost(),
            limits.forcesScreens(),
            limits.screenOverrunFactor()),
        threadCount,
        treeBytes,
        treeBytes / 2 / (setBytes + Long.BYTES),
        Math.clamp(poolBytes / WITNESS_DIVISOR / witnessBytes, 1, task.witnessBudget()),
        Math.max(chunkRowCount, shareBytes / threadCount / BYTES_PER_SHARED_ROW),
        maxCopiedRowCount,
        largeCopyRowCount,
        maxScreenedSize,
        maxTableColumnCount,
        threadCount * threadBytes + rowBytes + 2 * treeBytes + SHARED_SET_COPIES * coverBytes);
  }
}
