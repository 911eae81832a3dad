package dev.keymine.cli.profile;

import dev.keymine.api.Contract;
import dev.keymine.api.JobOptions;
import dev.keymine.api.RuleTask;
import dev.keymine.cli.command.BaseCommand;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.result.OutputFile;
import dev.keymine.cli.result.ReportResult;
import dev.keymine.client.format.CheckText;
import dev.keymine.client.format.ReportFormat;
import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.RuleReportJson;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keymine check}. */
@Command(
    name = "check",
    description = {
      "Check all rules of a contract on all rows, with exact counts.",
      "Exit status: 0 every rule passes or warns, 4 a rule fails, 2 bad usage or input, 1 other failures."
    },
    sortOptions = false,
    customSynopsis = "keymine check (PATH... | --snapshot NAME) --contract FILE [OPTIONS]",
    footerHeading = "%nExamples:%n",
    footer = {
      "  keymine profile shipments.csv --format contract > shipments.yml",
      "  keymine check --snapshot shipments --contract shipments.yml --junit check.xml"
    })
public final class CheckCommand extends BaseCommand {
  @Option(
      names = "--contract",
      paramLabel = "FILE",
      required = true,
      description =
          "YAML with min_rows, row_count_change, not_null, keys, dependencies and foreign_keys.")
  private String contractFile = "";

  @Option(
      names = "--table",
      paramLabel = "NAME=SNAPSHOT",
      description =
          "A table that foreign_keys references: a snapshot or, with PATH, a path. Default: NAME itself.")
  private Map<String, String> tables = new LinkedHashMap<>();

  @Option(
      names = "--series",
      paramLabel = "NAME",
      description = "The series of row_count_change, instead of the one in the contract.")
  private @Nullable String seriesName;

  @Option(
      names = "--previous-snapshot",
      paramLabel = "NAME",
      description =
          "What row_count_change compares with. The check then neither uses nor changes a series.")
  private @Nullable String previousSnapshot;

  @Option(
      names = "--previous-rows",
      paramLabel = "N",
      description = "The row count that row_count_change compares with.")
  private @Nullable Long previousRowCount;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Option(
      names = "--junit",
      paramLabel = "FILE",
      description = "Also write the report as JUnit XML.")
  private @Nullable Path junitFile;

  @Mixin private final RuleJobOptions job = new RuleJobOptions();

  @Override
  public Integer call() throws IOException {
    JobOptions options =
        addPrevious(
            job.toJobOptions(
                new JsonObject()
                    .set("contract", RuleJobOptions.readContract(contractFile))
                    .set("tables", tables)));
    if (junitFile != null) {
      OutputFile.checkWritable("--junit", junitFile);
      job.checkNotInput("--junit", junitFile, options);
      InputFiles.checkNotInput("--junit", junitFile, List.of(contractFile));
    }
    ReportResult result;
    if (job.isLocal()) {
      result =
          new ReportResult(
              RuleReportJson.encodeReport(
                      job.runLocally(options, OutputStream.nullOutputStream(), getEnvironment()))
                  .set("snapshot", null));
    } else {
      SubmitOptions.FinishedJob finished = job.runOnCluster(options, getEnvironment());
      if (finished.exitStatus() != ExitStatus.SUCCESS) {
        return finished.exitStatus();
      }
      result = ReportResult.fetch(finished.client(), finished.id());
    }
    if (junitFile != null) {
      OutputFile.writeFile(
          junitFile, output -> ReportFormat.JUNIT.writeReport(result.report(), 0, output));
    }
    getEnvironment()
        .printLine(
            json
                ? result.report().format()
                : CheckText.formatSummary(
                        result.report(),
                        listing -> job.listTableArguments(getCommandLine(), options, listing))
                    .stripTrailing());
    return result.getExitStatus();
  }

  private JobOptions addPrevious(JobOptions options) {
    OptionChecks.require(
        previousRowCount == null || previousSnapshot == null,
        "--previous-snapshot and --previous-rows exclude each other");
    OptionChecks.require(
        previousRowCount == null || previousRowCount >= 0,
        "--previous-rows must not be negative: " + previousRowCount);
    Contract contract = Objects.requireNonNull(Objects.requireNonNull(options.task()).contract());
    if (seriesName != null) {
      contract = contract.withSeries(seriesName);
    }
    if (previousSnapshot != null || previousRowCount != null) {
      contract = contract.withPrevious(previousSnapshot, previousRowCount);
    }
    JobOptions result = options.withTask(RuleTask.ofContract(contract));
    OptionChecks.require(
        !job.isLocal() || result.findUnresolvedChange() == null,
        "row_count_change: a series or a previous snapshot needs --snapshot NAME; with PATH, pass --previous-rows");
    return result;
  }
}
