package dev.keymine.engine.cover;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.PackedSets;
import java.util.List;

/** Keeps a packed cover within the driver's memory, by spilling the rest to disk. Thread-safe. */
public final class CoverBudget {
  /** The share of the driver's memory for packed sets. */
  private static final double MEMORY_SHARE = 0.6;

  /** Spilling frees this much more than it must, so that it creates few files. */
  private static final double SPILL_MARGIN = 0.25;

  /**
   * A spilled cover needs this multiple of its size on the disk, for obsolete blocks and for the
   * result, which is usually several times larger.
   */
  private static final int DISK_FACTOR = 16;

  private final ClusterSession session;
  private final double maxHeapBytes;

  public CoverBudget(ClusterSession session, long memoryBytes) {
    this.session = session;
    maxHeapBytes = MEMORY_SHARE * memoryBytes;
  }

  /** Spills {@code part} of a cover of {@code coverBytes}, if that exceeds the memory. */
  public void spillIfLarge(PackedSets part, long coverBytes) {
    if (coverBytes > maxHeapBytes) {
      spillSets(part);
    }
  }

  /**
   * Spills the runs with the highest members, which later pivots read least, until the others fit.
   * Returns false if not even the headers of the blocks fit the memory, or the disk is too small.
   */
  public boolean fitCover(NegativeCover cover) {
    NegativeCover.Contents contents = cover.getContents();
    PackedSets all = contents.getPackedSets();
    long heapBytes = all.countHeaderBytes() + all.countResidentBytes();
    if (heapBytes <= maxHeapBytes) {
      return true;
    }
    if (all.countHeaderBytes() > (1 - SPILL_MARGIN) * maxHeapBytes || !fitsDisk(all)) {
      return false;
    }
    for (List<NegativeCover.Run> runs : contents.groupRuns().reversed()) {
      if (heapBytes > (1 - SPILL_MARGIN) * maxHeapBytes) {
        heapBytes -= spillSets(NegativeCover.concatenateRuns(all.wordCount(), runs));
      }
    }
    return true;
  }

  private boolean fitsDisk(PackedSets all) {
    long requiredBytes = (DISK_FACTOR - 1) * all.countBytes() + all.countResidentBytes();
    return session.context.disk().freeSpace(requiredBytes).orElse(Long.MAX_VALUE) >= requiredBytes;
  }

  /** Returns the bytes that have left the heap. */
  private long spillSets(PackedSets sets) {
    long residentBytes = sets.countResidentBytes();
    session.spool.spillSets(sets);
    session.statistics.addCount("spilled_cover_bytes", residentBytes);
    return residentBytes;
  }
}
