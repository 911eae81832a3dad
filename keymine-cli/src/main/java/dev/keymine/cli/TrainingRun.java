package dev.keymine.cli;

import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.common.CarrierWatchdog;
import java.io.OutputStream;

/**
 * Runs several command lines in one JVM and discards their output, so that one AOT cache covers
 * them all. Each argument is a command line, split at spaces.
 */
public final class TrainingRun {
  private TrainingRun() {}

  public static void main(String[] commandLines) {
    CarrierWatchdog.startWatching(); // As Main.main does, whose classes the cache must have.
    ProcessEnvironment standard = ProcessEnvironment.createDefault();
    ProcessEnvironment silent =
        new ProcessEnvironment(
            OutputStream.nullOutputStream(), standard.standardError(), standard.variables());
    for (String commandLine : commandLines) {
      int status = Main.execute(silent, commandLine.split(" ", -1));
      if (status != ExitStatus.SUCCESS) {
        System.exit(status);
      }
    }
    System.exit(ExitStatus.SUCCESS);
  }
}
