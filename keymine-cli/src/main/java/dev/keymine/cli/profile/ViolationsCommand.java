package dev.keymine.cli.profile;

import dev.keymine.api.JobOptions;
import dev.keymine.cli.command.BaseCommand;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.result.ViolationOutput;
import dev.keymine.client.format.ColumnLists;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keymine violations}. */
@Command(
    name = "violations",
    description = {
      "Write the rows that violate one key, dependency, foreign key or not_null rule, or a contract.",
      "The columns are _group, _shard, _row, _keep and the table's. _keep marks the first row of a"
          + " key's group, or the rows with a dependency's most frequent value."
    },
    sortOptions = false,
    customSynopsis =
        "keymine violations (PATH... | --snapshot NAME) (--lhs A,B [--rhs C | --references TABLE] | --not-null A,B | --contract FILE) [OPTIONS]",
    footerHeading = "%nExamples:%n",
    footer = {
      "  keymine violations shipments.csv --lhs id --keep-by 'updated_at desc' --output duplicates.csv",
      "  keymine violations --snapshot shipments --lhs postcode --rhs city --minority-only --output cities.parquet"
    })
public final class ViolationsCommand extends BaseCommand {
  @Option(
      names = "--lhs",
      paramLabel = "A,B",
      description = "The key, or the left-hand side ('' for a constant column).")
  private List<String> lhsLists = new ArrayList<>();

  @Option(
      names = "--rhs",
      paramLabel = "C",
      description = "The determined column. Omit it for a key.")
  private @Nullable String rhs;

  @Option(
      names = "--references",
      paramLabel = "TABLE",
      description =
          "List the orphans: the rows whose --lhs is absent from this snapshot or, with PATH, this path.")
  private @Nullable String referencedTable;

  @Option(
      names = "--referenced-columns",
      paramLabel = "C,D",
      description =
          "The columns that --lhs references; without --references, in the same table. Default: those of --lhs.")
  private List<String> referencedLists = new ArrayList<>();

  @Option(
      names = "--not-null",
      paramLabel = "A,B",
      description = "List the rows that have a NULL in any of these columns.")
  private List<String> notNullLists = new ArrayList<>();

  @Option(
      names = "--contract",
      paramLabel = "FILE",
      description =
          "List each row that breaks this contract once, with its rules in _rules and _undecided_rules.")
  private @Nullable String contractFile;

  @Option(
      names = "--table",
      paramLabel = "NAME=SNAPSHOT",
      description = "A table that the contract's foreign_keys references, as in 'keymine check'.")
  private Map<String, String> tables = new LinkedHashMap<>();

  @Option(
      names = "--rule-where",
      paramLabel = "CONDITION",
      description = "Apply the rule only to these rows, as 'where' does in a contract.")
  private @Nullable String where;

  @Option(
      names = "--keep-by",
      paramLabel = "ORDER",
      description =
          "Keep each group's first row in this order, such as 'updated_at desc, id', and the rows that agree with it.")
  private @Nullable String keepBy;

  @Option(names = "--minority-only", description = "List only the rows that are not kept.")
  private boolean minorityOnly;

  @Option(names = "--limit", paramLabel = "N", description = "List only the first N rows.")
  private @Nullable Long rowLimit;

  @Option(names = "--columns", paramLabel = "A,B", description = "List only these columns.")
  private List<String> columnLists = new ArrayList<>();

  @Option(names = "--exclude-columns", paramLabel = "A,B", description = "Omit these columns.")
  private List<String> excludedLists = new ArrayList<>();

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description =
          "A .csv or .parquet file, or .sql for DELETE statements on a database. Default: CSV on standard output.")
  private @Nullable Path outputFile;

  @Mixin private final RuleJobOptions job = new RuleJobOptions();

  @Override
  public Integer call() throws IOException {
    OptionChecks.require(rowLimit == null || rowLimit > 0, "--limit must be positive: " + rowLimit);
    OptionChecks.require(contractFile != null || tables.isEmpty(), "--table needs --contract FILE");
    JsonObject task = contractFile == null ? new JsonObject() : describeContract(contractFile);
    JsonObject listing = contractFile == null ? describeRule() : new JsonObject();
    task.set("violations", listing.set("minority_only", minorityOnly).set("limit", rowLimit));
    JobOptions options =
        job.toJobOptions(
            task.set("columns", ColumnLists.parseLists(columnLists))
                .set("exclude_columns", ColumnLists.parseLists(excludedLists)));
    if (outputFile != null) {
      ViolationOutput.checkFile(outputFile);
      job.checkNotInput("--output", outputFile, options);
    }
    if (job.isLocal()) {
      ViolationOutput.writeRows(
          output -> job.runLocally(options, output, getEnvironment()),
          outputFile,
          getEnvironment());
      return ExitStatus.SUCCESS;
    }
    SubmitOptions.FinishedJob finished = job.runOnCluster(options, getEnvironment());
    if (finished.exitStatus() == ExitStatus.SUCCESS) {
      ViolationOutput.writeRows(
          ViolationOutput.createDownload(finished.client(), finished.id()),
          outputFile,
          getEnvironment());
    }
    return finished.exitStatus();
  }

  private JsonObject describeContract(String file) throws IOException {
    OptionChecks.require(
        Stream.of(lhsLists, notNullLists, referencedLists).allMatch(List::isEmpty)
            && Stream.of(rhs, referencedTable, where, keepBy).allMatch(Objects::isNull),
        "--contract excludes the options that state a rule, and --keep-by");
    return new JsonObject()
        .set("contract", RuleJobOptions.readContract(file))
        .set("tables", tables);
  }

  private JsonObject describeRule() {
    OptionChecks.require(
        lhsLists.isEmpty()
            ? !notNullLists.isEmpty() && rhs == null && keepBy == null
            : notNullLists.isEmpty(),
        "Give either --lhs A,B [--rhs C] [--keep-by ORDER] or --not-null A,B or --contract FILE");

    JsonObject listing =
        lhsLists.isEmpty()
            ? new JsonObject().set("not_null", ColumnLists.parseLists(notNullLists))
            : new JsonObject().set("lhs", ColumnLists.parseLists(lhsLists)).set("rhs", rhs);
    listing.set("where", where).set("keep_by", keepBy);
    if (referencedTable != null || !referencedLists.isEmpty()) {
      OptionChecks.require(
          !lhsLists.isEmpty() && rhs == null && keepBy == null,
          "A foreign key has --lhs, and neither --rhs, --keep-by nor --not-null");
      listing.set(
          "references",
          new JsonObject()
              .set("table", referencedTable)
              .set(
                  "columns",
                  referencedLists.isEmpty() ? null : ColumnLists.parseLists(referencedLists)));
    }
    return listing;
  }
}
