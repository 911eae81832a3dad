package dev.keymine.engine.cover;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.PackedSets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The sets of a cover that refute the same as all within one region. For a late pivot, that is a
 * hundredth of them. It is abandoned once it needs over {@code maxSetCount}. Thread-safe.
 */
final class RegionCover {
  /** The header of a block takes as much memory as this many sets. */
  private static final int SETS_PER_BLOCK = 64;

  /** The sets that wait for a compaction may have this multiple of {@link #maxSetCount}. */
  private static final int MAX_PENDING_FACTOR = 4;

  private final PairRegion region;
  private final ColumnSet columns;
  private final RegionSelector selector;
  private final CoverCompactor compactor;
  private final long maxSetCount;
  private final Semaphore compactionPermit = new Semaphore(1);

  /** Null once abandoned. The first is the whole cover, until {@link #readSets} has reduced it. */
  @GuardedBy("this")
  private @Nullable List<PackedSets> parts;

  /** The size of the parts after the first, in sets. */
  @GuardedBy("this")
  private long pendingSize;

  /** The size of the first part, or -1 before it is reduced. */
  private volatile long compactedSize = -1;

  RegionCover(
      PairRegion region,
      PackedSets coverSets,
      CoverCompactor compactor,
      long maxSetCount,
      Compute compute) {
    parts = new ArrayList<>(List.of(coverSets));
    this.region = region;
    this.compactor = compactor;
    this.maxSetCount = maxSetCount;
    columns = region.path().union(region.allowed());
    selector = new RegionSelector(region, compute);
  }

  boolean containsRegion(PairRegion part) {
    return part.path().containsAll(region.path())
        && columns.containsAll(part.path().union(part.allowed()))
        && region.rhs().containsAll(part.rhs());
  }

  void addSets(PackedSets sets) {
    if (!isAbandoned()) {
      addPart(selector.selectAll(sets));
    }
  }

  /** Returns null if this is abandoned. */
  @Nullable PackedSets readSets() {
    if (compactedSize < 0) {
      Futures.runWithPermits(compactionPermit, 1, this::compactIfGrown);
    } else {
      Futures.runIfPermitFree(compactionPermit, this::compactIfGrown);
    }
    synchronized (this) {
      return parts == null ? null : joinParts(parts);
    }
  }

  private synchronized boolean isAbandoned() {
    return parts == null;
  }

  private synchronized void addPart(PackedSets part) {
    pendingSize += measureSize(part);
    if (pendingSize > MAX_PENDING_FACTOR * maxSetCount) {
      parts = null;
    } else if (parts != null && !part.blocks().isEmpty()) {
      parts.add(part);
    }
  }

  private void compactIfGrown() {
    List<PackedSets> compacted;
    synchronized (this) {
      if (parts == null || pendingSize <= compactedSize) {
        return;
      }
      compacted = List.copyOf(parts);
    }
    PackedSets sets =
        compactor.compactAllWithin(selector.selectAll(joinParts(compacted)), columns, region.rhs());
    synchronized (this) {
      if (parts == null || sets.countSets() > maxSetCount) {
        parts = null;
      } else {
        parts.subList(0, compacted.size()).clear();
        pendingSize = parts.stream().mapToLong(RegionCover::measureSize).sum();
        parts.addFirst(sets);
      }
      compactedSize = measureSize(sets);
    }
  }

  private PackedSets joinParts(List<PackedSets> joined) {
    return PackedSets.concatenate(columns.words().length, joined);
  }

  private static long measureSize(PackedSets sets) {
    return sets.countSets() + (long) SETS_PER_BLOCK * sets.blocks().size();
  }
}
