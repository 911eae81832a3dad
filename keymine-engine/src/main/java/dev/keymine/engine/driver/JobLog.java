package dev.keymine.engine.driver;

import java.util.function.Supplier;

/** Writes a driver's log lines, each with the job's id. */
public final class JobLog {
  /**
   * Logs the timeline of the shuffles, which shows where a slow job waits. It is off because a job
   * has hundreds of them. journal/overlapping-waves.md has examples.
   */
  private static final boolean TRACING = Boolean.getBoolean("keymine.trace");

  private final String jobId;

  JobLog(String jobId) {
    this.jobId = jobId;
  }

  /** Logs a line of the job's trace, if the system property {@code keymine.trace} is true. */
  public void logDetail(Supplier<String> message) {
    if (TRACING) {
      logMessage(message.get());
    }
  }

  public void logMessage(String message) {
    System.getLogger(getClass().getName())
        .log(System.Logger.Level.INFO, "job=" + jobId + " " + message);
  }
}
