package dev.keymine.engine.search.state;

import dev.keymine.engine.driver.EncodedTable;
import dev.keymine.engine.driver.JobContext;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.engine.shuffle.protocol.StreamPlan;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.lattice.ColumnSet;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Turns sets of search columns into the keys and records of the current encoding. */
public final class StreamFactory {
  /** Bits beyond those at which one collision is expected among all pairs of rows. */
  private static final int FINGERPRINT_MARGIN_BITS = 6;

  private final JobContext job;
  private final EncodedTable table;
  private final SearchSpace space;
  private final SplittableRandom seeds = new SplittableRandom(1);

  public StreamFactory(JobContext job, EncodedTable table, SearchSpace space) {
    this.job = job;
    this.table = table;
    this.space = space;
  }

  public int[] getColumnIndexes(ColumnSet columns) {
    return space.getRepresentatives(columns, table.getEncoding());
  }

  /** Returns a key that only routes rows. */
  public ShuffleKey createRouteKey(ColumnSet columns) {
    return createKey(columns, job.engineConfig.hashBits(), false);
  }

  /** Returns a key that is sent: the codes if they are short or {@code exact}, or else a hash. */
  public ShuffleKey createFingerprint(ColumnSet columns, boolean exact) {
    int pairCountBits = 2 * (Long.SIZE - Long.numberOfLeadingZeros(job.rowCount)) - 1;
    int bits = exact ? Long.SIZE : pairCountBits + FINGERPRINT_MARGIN_BITS;
    return createKey(
        columns, Math.min(bits, job.engineConfig.hashBits()), exact || columns.size() == 1);
  }

  public RecordLayout createLayout(ColumnSet columns) {
    int[] columnIndexes = getColumnIndexes(columns);
    return RecordLayout.create(0, columnIndexes, table.getCodeBits(columnIndexes));
  }

  /** Returns the columns of a wide record: all but those whose equality {@code route} settles. */
  public ColumnSet getWideColumns(ColumnSet route) {
    return space.getRepeatingColumns().minus(space.computeClosure(route)).union(route);
  }

  public StreamPlan createWideStream(
      ColumnSet route,
      ShuffleKey key,
      List<BucketFilter> scope,
      StreamPlan.@Nullable ConflictingFingerprints conflicts) {
    return new StreamPlan(
        key, createLayout(getWideColumns(route)), scope, job.options.nullsDistinct(), conflicts);
  }

  private ShuffleKey createKey(ColumnSet columns, int hashBits, boolean preferExact) {
    int[] columnIndexes = getColumnIndexes(columns);
    int[] codeBits = table.getCodeBits(columnIndexes);
    int totalBits = 0;
    for (int bits : codeBits) {
      totalBits += bits;
    }
    return new ShuffleKey(
        columnIndexes,
        codeBits,
        totalBits <= (preferExact ? Long.SIZE : hashBits) ? totalBits : hashBits,
        seeds.nextLong());
  }
}
