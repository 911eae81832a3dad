package dev.keymine.cli.profile;

import dev.keymine.api.JobOptions;
import dev.keymine.cli.command.BaseCommand;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.result.OutputFile;
import dev.keymine.cli.result.ReportResult;
import dev.keymine.client.format.ReportFormat;
import dev.keymine.client.json.RuleReportJson;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.reader.UnicodeReader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keymine check}. */
@Command(
    name = "check",
    description = {
      "Check all rules of a contract on all rows, with exact counts.",
      "Exit status: 0 every rule passes, 4 a rule fails, 2 bad usage or input, 1 other failures."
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
      description = "YAML with min_rows, not_null, keys and dependencies.")
  private String contractFile = "";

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
    JobOptions options = job.toJobOptions("contract", readContract());
    if (junitFile != null) {
      OutputFile.checkWritable("--junit", junitFile);
      job.checkNotInput("--junit", junitFile);
      InputFiles.checkNotInput("--junit", junitFile, List.of(contractFile));
    }
    ReportResult result;
    if (job.isLocal()) {
      result =
          new ReportResult(
              RuleReportJson.encodeReport(
                  job.runLocally(options, OutputStream.nullOutputStream(), getEnvironment())));
    } else {
      RuleJobOptions.FinishedJob finished = job.runOnCluster(options, getEnvironment());
      if (finished.exitStatus() != ExitStatus.SUCCESS) {
        return finished.exitStatus();
      }
      result = ReportResult.fetch(finished.client(), finished.id());
    }
    if (junitFile != null) {
      OutputFile.writeFile(
          junitFile, output -> ReportFormat.JUNIT.writeReport(result.report(), 0, output));
    }
    (json ? ReportFormat.JSON : ReportFormat.SUMMARY)
        .writeReport(result.report(), 0, getEnvironment().standardOutput());
    return result.getExitStatus();
  }

  /** The reader of YAML knows the byte order marks that editors on Windows write. */
  private String readContract() throws IOException {
    Path file = Path.of(contractFile);
    OptionChecks.require(
        Files.isReadable(file) && !Files.isDirectory(file), "Cannot read --contract " + file);
    try (Reader reader = new UnicodeReader(Files.newInputStream(file))) {
      return reader.readAllAsString();
    } catch (CharacterCodingException e) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT, "--contract " + file + " is neither UTF-8 nor UTF-16", e);
    }
  }
}
