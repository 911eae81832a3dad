package dev.keymine.engine.incremental.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.shuffle.protocol.Witnesses;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows behind the first agree sets of a job, in the bits of a {@link Baseline}. Thread-safe.
 */
public final class WitnessLog {
  /** Beyond this, finding the rows again costs the driver more than searching for new witnesses. */
  private static final int MAX_WITNESS_COUNT = 1 << 19;

  /** The driver's memory for each column of a witness, when a later job fetches its rows. */
  private static final int BYTES_PER_WITNESS_COLUMN = 128;

  private final int capacity;

  @GuardedBy("this")
  private final Map<ColumnSet, Entry> entries = new HashMap<>();

  private record Entry(List<Integer> digestColumnIndexes, long firstDigest, long secondDigest) {}

  public WitnessLog(long memoryBytes, int columnCount) {
    capacity =
        Math.clamp(memoryBytes / BYTES_PER_WITNESS_COLUMN / columnCount, 0, MAX_WITNESS_COUNT);
  }

  public synchronized boolean isFull() {
    return entries.size() >= capacity;
  }

  /** Adds witnesses until the log is full. They replace earlier ones of the same sets. */
  public synchronized void addWitnesses(Baseline.WitnessGroup group) {
    List<Integer> columnIndexes = Arrays.stream(group.digestColumnIndexes()).boxed().toList();
    Witnesses witnesses = group.witnesses();
    for (int i = 0; i < witnesses.size() && !isFull(); i++) {
      entries.put(
          ColumnSet.read(witnesses.agreeSets(), i),
          new Entry(columnIndexes, witnesses.firstDigests()[i], witnesses.secondDigests()[i]));
    }
  }

  /** Removes and returns the known witnesses of word-major {@code agreeSets}. */
  public synchronized List<Baseline.WitnessGroup> takeWitnesses(long[][] agreeSets) {
    Map<List<Integer>, Witnesses.Builder> builders = new HashMap<>();
    for (int i = 0; i < agreeSets[0].length && !entries.isEmpty(); i++) {
      ColumnSet agreeSet = ColumnSet.read(agreeSets, i);
      Entry entry = entries.remove(agreeSet);
      if (entry != null) {
        builders
            .computeIfAbsent(
                entry.digestColumnIndexes, _ -> new Witnesses.Builder(agreeSets.length))
            .addWitness(agreeSet.words(), entry.firstDigest, entry.secondDigest);
      }
    }
    List<Baseline.WitnessGroup> groups = new ArrayList<>();
    builders.forEach((columnIndexes, builder) ->
        groups.add(
            new Baseline.WitnessGroup(
                columnIndexes.stream().mapToInt(Integer::intValue).toArray(), builder.build())));
    return groups;
  }
}
