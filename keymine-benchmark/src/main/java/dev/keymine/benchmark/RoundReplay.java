package dev.keymine.benchmark;

import dev.keymine.common.Compute;
import dev.keymine.common.Hashes;
import dev.keymine.common.Memory;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.kernel.region.KernelSelector;
import dev.keymine.kernel.region.RegionRound;
import dev.keymine.kernel.region.RoundResult;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.lattice.PackedSets;
import dev.keymine.lattice.SetList;
import java.util.Arrays;
import java.util.List;

/** A recorded round in the form that the kernel reads. */
record RoundReplay(RoundTask task, long[][] partitions, long[][] expectedSets, long memoryBytes) {
  /** A pool that refuses nothing: only its capacity affects the kernel. */
  private record UncheckedMemory(long capacityBytes) implements Memory {
    @Override
    public void reserve(long bytes) {}

    @Override
    public void release(long bytes) {}

    @Override
    public long getCapacityBytes() {
      return capacityBytes;
    }
  }

  static RoundReplay create(RecordedRound round, long memoryBytes, Compute compute) {
    return new RoundReplay(
        round.task().withAgreeSets(round.knownSets().unpackSets(compute)),
        round.partitions(),
        round.expectedSets().unpackSets(compute),
        memoryBytes);
  }

  /**
   * Returns the round as on the next night: {@code newRowShare} of the rows are flagged as new, and
   * the cover already has the expected sets.
   */
  RoundReplay flagNewRows(double newRowShare) {
    RecordLayout layout = task.layout().appendField(RecordLayout.NEW_ROW_COLUMN, 1);
    int wordCount = expectedSets.length;
    long[][] sets =
        SetList.concatenate(
            wordCount, List.of(new SetList(task.agreeSets()), new SetList(expectedSets)));
    long[][] noSets = new long[wordCount][0];
    return new RoundReplay(
        new RoundTask(
            layout,
            task.nullsDistinct(),
            task.region(),
            task.route(),
            task.sentColumns(),
            task.closures(),
            task.implications(),
            sets,
            task.coverRhs(),
            task.witnessBudget(),
            task.planningWorkLimit(),
            task.limits(),
            task.digestColumnIndexes(),
            /* lostSets= */ noSets),
        Arrays.stream(partitions)
            .map(records -> appendFlags(records, layout, newRowShare))
            .toArray(long[][]::new),
        noSets,
        memoryBytes);
  }

  /** Finishes all partitions. As a driver does, it repeats those that a spent budget left open. */
  RoundResult searchPartitions(KernelSelector kernels, Compute compute) {
    RoundResult total = runRound(kernels, task, new boolean[partitions.length], compute);
    int wordCount = expectedSets.length;
    while (!total.isFinished()) {
      long[][] sets =
          SetList.concatenate(
              wordCount,
              List.of(
                  new SetList(task.agreeSets()),
                  new SetList(total.agreeSets().unpackSets(compute))));
      RoundResult next = runRound(kernels, task.withAgreeSets(sets), total.finished(), compute);
      total =
          new RoundResult(
              PackedSets.concatenate(wordCount, List.of(total.agreeSets(), next.agreeSets())),
              next.finished(),
              next.witnesses(),
              total.workCount() + next.workCount(),
              next.openRows());
    }
    return total;
  }

  /**
   * Throws unless {@code foundSets} and the expected sets each refute all that the others do in the
   * region, together with the task's. The sets themselves depend on the order of the search.
   */
  void verifySets(long[][] foundSets) {
    new CoverIndex(foundSets, task.agreeSets())
        .findUncoveredSet(expectedSets, task.region())
        .ifPresent(set -> {
          throw new IllegalStateException(
              "The replay of route=%s missed the agree set %s".formatted(task.route(), set));
        });
    new CoverIndex(expectedSets, task.agreeSets())
        .findUncoveredSet(foundSets, task.region())
        .ifPresent(set -> {
          throw new IllegalStateException(
              "The replay of route=%s found the agree set %s, which refutes more than the recording"
                  .formatted(task.route(), set));
        });
  }

  private RoundResult runRound(
      KernelSelector kernels, RoundTask roundTask, boolean[] skipped, Compute compute) {
    return RegionRound.searchPartitions(
        kernels,
        roundTask,
        partitions,
        skipped,
        new UncheckedMemory(memoryBytes),
        compute,
        () -> false);
  }

  private long[] appendFlags(long[] records, RecordLayout layout, double newRowShare) {
    int oldWordCount = task.layout().getWordCount();
    int wordCount = layout.getWordCount();
    int flagOffset = layout.offsets()[layout.findField(RecordLayout.NEW_ROW_COLUMN)];
    int rowCount = (records.length - 1) / oldWordCount;
    long[] flagged = new long[rowCount * wordCount + 1];
    for (int row = 0; row < rowCount; row++) {
      System.arraycopy(records, row * oldWordCount, flagged, row * wordCount, oldWordCount);
      if ((Hashes.mixBits(row + 1L) >>> 32) < newRowShare * (1L << 32)) {
        flagged[row * wordCount + flagOffset / Long.SIZE] |= 1L << flagOffset;
      }
    }
    return flagged;
  }
}
