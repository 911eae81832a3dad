package dev.keymine.kernel.region;

import dev.keymine.common.Futures;
import dev.keymine.common.Hashes;
import dev.keymine.kernel.record.RecordLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;

/**
 * Chooses the {@link SearchKernel} of one worker. It changes from the scalar to the vector kernel
 * once that is compiled, since interpreted vector code is a hundred times slower. Thread-safe.
 */
public final class KernelSelector {
  private static final String MODULE_NAME = "jdk.incubator.vector";

  /** In rows times the square of the columns. */
  private static final long MIN_TABLE_SIZE = 300_000_000;

  private static final int MIN_THREAD_COUNT = 8;
  private static final long MIN_WORK_COUNT = 30_000_000;

  private static final int SET_COUNT = 203;
  private static final int RECORD_COUNT = 64;
  private static final int CALLS_PER_TRIAL = 64;

  /** A processor without the needed instructions never wins a trial. */
  private static final int MAX_TRIAL_COUNT = 400;

  private final AtomicLong totalWorkCount = new AtomicLong();
  private final AtomicBoolean started = new AtomicBoolean();
  private volatile SearchKernel kernel = new ScalarKernel();

  public KernelSelector() {
    // The training runs set the property, since no AOT cache can be made after a module is added.
    started.set(Boolean.getBoolean("keymine.scalarKernels"));
  }

  /** Creates a selector that always chooses {@code fixedKernel}. */
  public KernelSelector(SearchKernel fixedKernel) {
    setKernel(fixedKernel);
  }

  /** Chooses {@code fixedKernel} from now on. It must precede the first search. */
  public void setKernel(SearchKernel fixedKernel) {
    started.set(true);
    kernel = fixedKernel;
  }

  SearchKernel getKernel() {
    return kernel;
  }

  /** Starts loading before the search of a large table, if some threads are likely to be idle. */
  public void startLoadingEarly(long rowCount, int columnCount, int threadCount) {
    if (rowCount * columnCount * columnCount >= MIN_TABLE_SIZE && threadCount >= MIN_THREAD_COUNT) {
      startLoading();
    }
  }

  /** Starts loading once the searches of this worker have cost as much, about a CPU second. */
  void countWork(long workCount) {
    if (!started.get() && totalWorkCount.addAndGet(workCount) >= MIN_WORK_COUNT) {
      startLoading();
    }
  }

  private void startLoading() {
    if (!started.getAndSet(true)) {
      Thread.ofPlatform().daemon().name("kernel-loader").start(this::loadAndCompile);
    }
  }

  /**
   * Returns the vector kernel. The module is loaded late, because naming it on the command line
   * prints a warning and slows the start of every command.
   */
  public static SearchKernel loadVectorKernel() {
    try {
      Class.forName("jdk.internal.module.Modules")
          .getMethod("loadModule", String.class)
          .invoke(null, MODULE_NAME);
      return VectorKernel.create();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "Cannot load the module "
              + MODULE_NAME
              + "; the search continues with scalar instructions",
          e);
    }
  }

  private void loadAndCompile() {
    SearchKernel vector = loadVectorKernel();
    if (!vector.isSupported()) {
      return;
    }

    List<ObjIntConsumer<SearchKernel>> slowCalls = createCalls();
    for (int trial = 0; trial < MAX_TRIAL_COUNT && !slowCalls.isEmpty(); trial++) {
      slowCalls.removeIf(call -> measureNanos(call, vector) < measureNanos(call, kernel));
      // The compiler may have a backlog.
      Futures.sleep(Duration.ofMillis(trial / 16));
    }
    if (slowCalls.isEmpty()) {
      kernel = vector;
    }
  }

  /** Returns the shortest time of a call. */
  private static long measureNanos(ObjIntConsumer<SearchKernel> call, SearchKernel implementation) {
    long minNanos = Long.MAX_VALUE;
    for (int i = 0; i < CALLS_PER_TRIAL; i++) {
      long startNanos = System.nanoTime();
      call.accept(implementation, i);
      minNanos = i % 2 == 0 ? Math.min(minNanos, System.nanoTime() - startNanos) : minNanos;
    }
    return minNanos;
  }

  /** Odd indexes compare packed records. */
  private static ObjIntConsumer<SearchKernel> createComparison(int blockCount, long[] rows) {
    int wordCount = blockCount * SearchKernel.BLOCK_WORD_COUNT;
    long[] records = new long[RECORD_COUNT + wordCount];
    int[] codeBits = new int[wordCount];
    Arrays.fill(codeBits, Long.SIZE);
    RecordLayout layout = RecordLayout.create(0, new int[wordCount], codeBits);
    long columns = RecordLayout.createMask(wordCount);
    FieldMasks[] masks = {
      FieldMasks.create(layout, 0, columns, columns, /* aligned= */ true),
      FieldMasks.create(layout, 0, columns, columns, /* aligned= */ false)
    };
    long[] sets = new long[SET_COUNT];
    return (kernel, i) -> kernel.comparePairs(records, rows, 0, SET_COUNT, masks[i % 2], sets);
  }

  /** Returns a call of each kernel. Even indexes give equal work, and odd ones the other paths. */
  private static List<ObjIntConsumer<SearchKernel>> createCalls() {
    long[] sets = new long[SET_COUNT];
    long[] rows = new long[SET_COUNT];
    for (int i = 0; i < SET_COUNT; i++) {
      sets[i] = Hashes.mixBits(i) << 1;
      rows[i] = i % RECORD_COUNT;
    }
    long[][] target = new long[2][SET_COUNT];
    long[][][] sources = {{sets}, {sets, rows}};
    long[] pairs = new long[RECORD_COUNT * RECORD_COUNT];
    BitPlanes planes = new BitPlanes();
    planes.additionEnd = 4 * ScoreFilter.STEP_SIZE;
    planes.ruleEnd = planes.additionEnd + 2 * ScoreFilter.STEP_SIZE;
    planes.inputEnd = planes.ruleEnd + 2;
    planes.inputs = new char[planes.inputEnd][Long.SIZE];
    int[] groupRows = new int[2 * RECORD_COUNT];
    SearchKernel.Filter filter = new SearchKernel.Filter(2, 2, 1);
    return new ArrayList<>(
        List.of(
            createComparison(1, rows),
            createComparison(2, rows),
            createComparison(5, rows),
            (kernel, i) ->
                kernel.listPairs(
                    groupRows, 0, 1 + i / 2, 0, i % 2 == 0 ? RECORD_COUNT : 2 + i / 2, pairs, 0),
            (kernel, i) ->
                kernel.uniteDifferences(
                    sets,
                    groupRows,
                    0,
                    i % 2 == 0 ? RECORD_COUNT : 2 + i / 2,
                    i % 2 == 0 ? RECORD_COUNT : i,
                    target[0]),
            (kernel, i) ->
                kernel.retainPairs(
                    target[0], target[1], 0, i % 2 == 0 ? 2 * RECORD_COUNT : i / 2, filter, 2),
            (kernel, _) ->
                kernel.scorePairs(
                    planes, 0, Long.SIZE / 4, 1, 0, BitPlanes.TILE_WORD_COUNT, target[1]),
            (kernel, i) ->
                kernel.copyMatching(
                    sources[i % 2], 0, i % 4 == 3 ? i : SET_COUNT, filter, target, 0),
            (kernel, i) ->
                target[0][0] =
                    kernel.findRefuter(
                        sets, 0, i % 4 == 3 ? i : SET_COUNT, i % 2 == 0 ? -1 : sets[i], 1),
            (kernel, i) ->
                target[0][0] =
                    kernel.removeRefuted(sets, sets, 0, i % 4 == 3 ? i : SET_COUNT, 1, 1L << i % 2),
            (kernel, i) ->
                kernel.retainRefuters(
                    target[0], target[1], 0, i % 2 == 0 ? SET_COUNT : i, 1, 2, 0)));
  }
}
