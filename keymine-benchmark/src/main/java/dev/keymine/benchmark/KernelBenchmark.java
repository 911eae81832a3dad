package dev.keymine.benchmark;

import dev.keymine.common.Compute;
import dev.keymine.common.ComputePool;
import dev.keymine.kernel.region.KernelSelector;
import dev.keymine.kernel.region.RoundResult;
import dev.keymine.kernel.region.ScalarKernel;
import dev.keymine.kernel.region.SearchKernel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/** Replays recorded rounds one after another. The last replay of each fork is verified. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters, and calls loadRecordings.
public class KernelBenchmark {
  /** The implementations of {@link SearchKernel}. */
  public enum Kernel {
    SCALAR,
    VECTOR;

    SearchKernel createKernel() {
      return switch (this) {
        case SCALAR -> new ScalarKernel();
        case VECTOR -> KernelSelector.loadVectorKernel();
      };
    }
  }

  /** JMH divides the time of an iteration by each of these. */
  @State(Scope.Thread)
  @AuxCounters(AuxCounters.Type.OPERATIONS)
  public static class Counters {
    public long rowCount;
    public long workCount;

    @Setup(Level.Iteration)
    public void resetCounts() {
      rowCount = 0;
      workCount = 0;
    }
  }

  /** A recording, or a directory of them. */
  @Param({})
  public String path;

  @Param public Kernel kernel;

  @Param("1")
  public int threadCount;

  /** 0 replays the recording as it is; see {@link RoundReplay#flagNewRows}. */
  @Param("0")
  public double newRowShare;

  private final List<RoundReplay> rounds = new ArrayList<>();
  private final List<RoundResult> results = new ArrayList<>();
  private ComputePool pool;
  private Compute compute;
  private KernelSelector kernels;
  private long rowCount;

  @Setup
  public void loadRecordings() throws IOException {
    pool = new ComputePool(threadCount);
    compute = pool.getShare("replay", 1, false);
    kernels = new KernelSelector(kernel.createKernel());
    for (Recording recording : Recording.readFiles(Path.of(path))) {
      rowCount += recording.countRows();
      for (RecordedRound round : recording.rounds()) {
        RoundReplay replay = RoundReplay.create(round, recording.memoryBytes(), compute);
        rounds.add(newRowShare > 0 ? replay.flagNewRows(newRowShare) : replay);
      }
    }
    if (rowCount == 0) {
      throw new IllegalArgumentException("There are no recorded rows in path=" + path);
    }
  }

  @Benchmark
  public void replayRounds(Counters counters) {
    results.clear();
    for (RoundReplay round : rounds) {
      results.add(round.searchPartitions(kernels, compute));
      counters.workCount += results.getLast().workCount();
    }
    counters.rowCount += rowCount;
  }

  @TearDown
  public void verifyResults() {
    try {
      for (int i = 0; i < rounds.size(); i++) {
        rounds.get(i).verifySets(results.get(i).agreeSets().unpackSets(compute));
      }
    } finally {
      pool.close();
    }
  }
}
