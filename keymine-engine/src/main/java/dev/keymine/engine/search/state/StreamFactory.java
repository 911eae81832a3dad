package dev.keymine.engine.search.state;

import dev.keymine.engine.driver.ClusterSession;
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

  private final ClusterSession session;
  private final SearchSpace space;
  private final SplittableRandom seeds = new SplittableRandom(1);

  public StreamFactory(ClusterSession session, SearchSpace space) {
    this.session = session;
    this.space = space;
  }

  public int[] getColumnIndexes(ColumnSet columns) {
    return space.getRepresentatives(columns, session.table.getEncoding());
  }

  /** Returns a key that only routes rows. */
  public ShuffleKey createRouteKey(ColumnSet columns) {
    return createKey(columns, session.engineConfig.hashBits(), false);
  }

  /** Returns a key that is sent: the codes if they are short or {@code exact}, or else a hash. */
  public ShuffleKey createFingerprint(ColumnSet columns, boolean exact) {
    int pairCountBits = 2 * (Long.SIZE - Long.numberOfLeadingZeros(session.rowCount)) - 1;
    int bits = exact ? Long.SIZE : pairCountBits + FINGERPRINT_MARGIN_BITS;
    return createKey(
        columns, Math.min(bits, session.engineConfig.hashBits()), exact || columns.size() == 1);
  }

  public RecordLayout createLayout(ColumnSet columns) {
    int[] columnIndexes = getColumnIndexes(columns);
    return RecordLayout.create(0, columnIndexes, session.table.getCodeBits(columnIndexes));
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
        key,
        createLayout(getWideColumns(route)),
        scope,
        session.options.nullsDistinct(),
        conflicts);
  }

  private ShuffleKey createKey(ColumnSet columns, int hashBits, boolean preferExact) {
    int[] columnIndexes = getColumnIndexes(columns);
    int[] codeBits = session.table.getCodeBits(columnIndexes);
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
