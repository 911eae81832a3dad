package dev.keymine.kernel.region;

import dev.keymine.common.Futures;
import java.time.Duration;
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
  private static final long MIN_SEARCH_NANOS = 2_000_000_000;

  private static final int CALLS_PER_TRIAL = 64;

  /** A processor without the needed instructions never wins a trial. */
  private static final int MAX_TRIAL_COUNT = 400;

  private final AtomicLong totalNanos = new AtomicLong();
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

  /** Starts loading once the searches of this worker have taken about as long as that will. */
  void countSearchTime(long nanos) {
    if (!started.get() && totalNanos.addAndGet(nanos) >= MIN_SEARCH_NANOS) {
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

    List<ObjIntConsumer<SearchKernel>> slowCalls = new KernelTrials().listCalls();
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
}
