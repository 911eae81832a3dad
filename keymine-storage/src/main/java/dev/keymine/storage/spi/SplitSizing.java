package dev.keymine.storage.spi;

/**
 * How a reader divides a file.
 *
 * @param threadCount the threads that the splits of this file should keep busy
 * @param maxSplitBytes the memory of one unparsed split; exceeded only by a single larger row
 * @param maxBufferBytes the memory for the row groups of an uncached Parquet file
 */
public record SplitSizing(int threadCount, int maxSplitBytes, int maxBufferBytes) {
  /** Large enough to amortize the cost of an encoded chunk, and below its limit of 65,536 rows. */
  public static final int PREFERRED_ROW_COUNT = 48 << 10;

  public static final SplitSizing DEFAULT = new SplitSizing(1, 8 << 20);

  public SplitSizing(int threadCount, int maxSplitBytes) {
    this(threadCount, maxSplitBytes, 0);
  }
}
