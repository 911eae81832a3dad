package dev.keymine.cli.profile;

import dev.keymine.api.JobOptions;
import dev.keymine.cli.command.BaseCommand;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.result.ViolationOutput;
import dev.keymine.client.format.ColumnLists;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keymine violations}. */
@Command(
    name = "violations",
    description = {
      "Write every row of every group that violates one key or dependency.",
      "The columns are _group, _shard, _row, _keep and the table's. _keep marks the first row of a"
          + " key's group, or the rows with a dependency's most frequent value."
    },
    sortOptions = false,
    customSynopsis =
        "keymine violations (PATH... | --snapshot NAME) --lhs A,B [--rhs C] [--output FILE] [OPTIONS]",
    footerHeading = "%nExamples:%n",
    footer = {
      "  keymine violations shipments.csv --lhs tracking_number --output duplicates.csv",
      "  keymine violations --snapshot shipments --lhs postcode --rhs city --output cities.parquet"
    })
public final class ViolationsCommand extends BaseCommand {
  @Option(
      names = "--lhs",
      paramLabel = "A,B",
      required = true,
      description = "The key, or the left-hand side ('' for a constant column).")
  private List<String> lhsLists = new ArrayList<>();

  @Option(
      names = "--rhs",
      paramLabel = "C",
      description = "The determined column. Omit it for a key.")
  private @Nullable String rhs;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "A .csv or .parquet file. Default: CSV on standard output.")
  private @Nullable Path outputFile;

  @Mixin private final RuleJobOptions job = new RuleJobOptions();

  @Override
  public Integer call() throws IOException {
    JobOptions options =
        job.toJobOptions(
            "violations",
            new JsonObject().set("lhs", ColumnLists.parseLists(lhsLists)).set("rhs", rhs));
    if (outputFile != null) {
      ViolationOutput.checkFile(outputFile);
      job.checkNotInput("--output", outputFile);
    }
    if (job.isLocal()) {
      ViolationOutput.writeRows(
          output -> job.runLocally(options, output, getEnvironment()),
          outputFile,
          getEnvironment());
      return ExitStatus.SUCCESS;
    }
    RuleJobOptions.FinishedJob finished = job.runOnCluster(options, getEnvironment());
    if (finished.exitStatus() == ExitStatus.SUCCESS) {
      ViolationOutput.writeRows(
          ViolationOutput.createDownload(finished.client(), finished.id()),
          outputFile,
          getEnvironment());
    }
    return finished.exitStatus();
  }
}
