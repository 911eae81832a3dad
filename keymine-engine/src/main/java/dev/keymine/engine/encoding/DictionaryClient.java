package dev.keymine.engine.encoding;

import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.engine.encoding.ColumnPlan.WavePlan;
import dev.keymine.engine.encoding.EncodingProtocol.AddValues;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Resolves values in one wave of a partitioned dictionary. Each distinct value is sent once. */
final class DictionaryClient {
  /** Enough requests in flight to keep the network busy while the threads compute. */
  private static final int REQUESTS_PER_THREAD = 4;

  private final RunState run;
  private final WavePlan plan;
  private final DictionaryWave wave;
  private final long[] ownerIndexes;
  private final List<PartitionedValues> inputs;

  private DictionaryClient(RunState run, WavePlan plan, List<PartitionedValues> inputs) {
    this.run = run;
    this.plan = plan;
    this.inputs = inputs;
    wave = plan.wave();
    ownerIndexes = plan.ownerIndexes().unpack();
  }

  /** Gives every value of {@code inputs} its index in the owner's partition. */
  static void resolveCodes(RunState run, WavePlan plan, List<PartitionedValues> inputs) {
    DictionaryWave wave = plan.wave();
    List<Integer> partitionIndexes = new ArrayList<>();
    for (int i = 0; i < wave.partitionCount(); i++) {
      partitionIndexes.add(i);
    }
    // Senders start at different owners.
    Collections.rotate(
        partitionIndexes, ThreadLocalRandom.current().nextInt(wave.partitionCount()));
    Futures.runForEach(
        partitionIndexes,
        REQUESTS_PER_THREAD * run.getCompute().getThreadCount(),
        new DictionaryClient(run, plan, inputs)::resolvePartition);
  }

  private void resolvePartition(int partitionIndex) {
    if (inputs.stream().allMatch(input -> input.getCount(partitionIndex) == 0)) {
      return;
    }
    Compute compute = run.getCompute();
    int ownerIndex = (int) ownerIndexes[partitionIndex];
    String savedRunId = plan.findSavedRunId(partitionIndex);
    if (run.isLocal(ownerIndex)) {
      DictionaryPartitions partitions = run.getOwner().getPartitions(wave);
      MemoryAccount.retryWhileExhausted(() ->
          compute.runAll(
              1,
              _ ->
                  partitions.updatePartition(
                      partitionIndex, savedRunId, table -> addInputs(table, partitionIndex))));
    } else {
      CompressedValues distinct =
          compute.call(() ->
              CompressedValues.compress(deduplicateValues(partitionIndex), run.getWorkerCount()));
      EncodingProtocol.PackedLongs reply =
          run.callOwner(
              ownerIndex, new AddValues(run.getTag(), wave, partitionIndex, savedRunId, distinct));
      compute.runAll(
          1,
          _ -> {
            long[] entryIndexes = reply.unpack();
            inputs.forEach(input -> input.translateIndexes(partitionIndex, entryIndexes));
          });
    }
  }

  private PackedValues deduplicateValues(int partitionIndex) {
    ValueTable table = new ValueTable(run.getHasher(), Long.MAX_VALUE, _ -> {});
    addInputs(table, partitionIndex);
    return table.getEntries().pack();
  }

  private void addInputs(ValueTable table, int partitionIndex) {
    int valueCount = 0;
    long valueBytes = 0;
    for (PartitionedValues input : inputs) {
      valueCount += input.getCount(partitionIndex);
      valueBytes += input.countBytes(partitionIndex);
    }
    table.reserveCapacity(
        Math.min(valueCount, wave.partitionSize()), valueBytes / Math.max(1, valueCount) + 1);
    for (PartitionedValues input : inputs) {
      input.addTo(table, partitionIndex);
    }
  }
}
