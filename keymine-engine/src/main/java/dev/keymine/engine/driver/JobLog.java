package dev.keymine.engine.driver;

import dev.keymine.common.ActivityTrace;
import java.util.function.Supplier;

/** Writes a driver's log lines, each with the job's id. */
public final class JobLog {

  private final String jobId;

  JobLog(String jobId) {
    this.jobId = jobId;
  }

  /** Logs a line of the job's trace, if the system property {@code keymine.trace} is true. */
  public void logDetail(Supplier<String> message) {
    if (ActivityTrace.ENABLED) {
      logMessage(message.get());
    }
  }

  public void logMessage(String message) {
    System.getLogger(getClass().getName())
        .log(System.Logger.Level.INFO, "job=" + jobId + " " + message);
  }
}
