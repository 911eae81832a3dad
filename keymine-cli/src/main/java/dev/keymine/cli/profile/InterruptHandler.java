package dev.keymine.cli.profile;

import dev.keymine.engine.job.JobOutcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** On Ctrl-C or SIGTERM during a search, stops it and reports its latest interim result. */
final class InterruptHandler implements AutoCloseable {
  private final Thread searchThread = Thread.currentThread();

  /** Taken for good by whichever comes first, the end of the search or the shutdown. */
  private final Semaphore outputPermit = new Semaphore(1);

  private volatile @Nullable JobOutcome interimOutcome;

  /** Prints a result. */
  interface Report {
    void reportOutcome(JobOutcome outcome) throws IOException;
  }

  private InterruptHandler() {}

  /** Guards the search that the calling thread runs until {@link #close}. */
  static InterruptHandler install(Report report) {
    InterruptHandler handler = new InterruptHandler();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> handler.handleShutdown(report)));
    return handler;
  }

  void setInterimOutcome(JobOutcome outcome) {
    interimOutcome = outcome;
  }

  /** Never returns once a shutdown has taken over the output; the process ends after its report. */
  @Override
  public void close() {
    outputPermit.acquireUninterruptibly();
    interimOutcome = null;
  }

  private void handleShutdown(Report report) {
    JobOutcome outcome = interimOutcome;
    if (outcome != null && outputPermit.tryAcquire()) {
      searchThread.interrupt();
      try {
        report.reportOutcome(outcome);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
