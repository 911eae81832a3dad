package dev.keymine.cli.profile;

import dev.keymine.api.JobOptions;
import dev.keymine.cli.command.BaseCommand;
import dev.keymine.cli.option.OptionGroup;
import dev.keymine.cli.option.OptionValue;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.result.ReportResult;
import dev.keymine.client.format.ReportFormat;
import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.RuleReportJson;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import picocli.CommandLine.Mixin;

/** A command on several tables, which are all paths or all snapshots, that prints a report. */
abstract class TablesCommand extends BaseCommand {
  static final String TABLE_HELP =
      "The tables are snapshots if a cluster is configured and none of them is a path on this machine. Otherwise each is a file, a directory or a quoted glob.";

  @Mixin final TablesOptions tablesOptions = new TablesOptions();

  static final class TablesOptions extends OptionGroup {
    private final OptionValue<Boolean> namesSnapshots =
        declareFlag(
            "--snapshots",
            /* negatable= */ false,
            "The tables are snapshots, even if a path has such a name.");
    private final SubmitOptions submit = includeGroup(new SubmitOptions());
  }

  /**
   * Runs {@code task}, as in the API, on the first of {@code tables}, and returns the exit status.
   */
  final int printReport(List<String> tables, JsonObject task, ReportFormat format, int top)
      throws IOException {
    SubmitOptions submit = tablesOptions.submit;
    JobOptions options = submit.toJobOptions(task);
    JsonObject report;
    if (arePaths(tables)) {
      report =
          RuleReportJson.encodeReport(
              submit.runLocally(
                  tables.subList(0, 1),
                  options,
                  OutputStream.nullOutputStream(),
                  getEnvironment()));
    } else {
      SubmitOptions.FinishedJob finished =
          submit.runOnCluster(tables.getFirst(), null, options, getEnvironment());
      if (finished.exitStatus() != ExitStatus.SUCCESS) {
        return finished.exitStatus();
      }
      report = ReportResult.fetch(finished.client(), finished.id()).report();
    }
    format.writeReport(report, top, getEnvironment().standardOutput());
    return ExitStatus.SUCCESS;
  }

  final boolean arePaths(List<String> tables) {
    return !tablesOptions.namesSnapshots.getOrDefault(false)
        && !tablesOptions.submit.hasConfigOption()
        && (getEnvironment().variables().getOrDefault("KEYMINE_CONFIG", "").isEmpty()
            || tables.stream()
                .anyMatch(table -> !table.matches("[\\w.@-]+") || new File(table).exists()));
  }
}
