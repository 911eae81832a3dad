package dev.keymine.cli.profile;

import dev.keymine.api.Rule;
import dev.keymine.api.RuleTask;
import dev.keymine.cli.client.ClientOptions;
import dev.keymine.cli.command.BaseCommand;
import dev.keymine.cli.option.FileSetOptions;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.terminal.JobReporter;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.RemoteSnapshots;
import dev.keymine.client.format.ColumnLists;
import dev.keymine.client.json.ExplanationJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.client.json.NullSemantics;
import dev.keymine.storage.spi.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keymine explain}. */
@Command(
    name = "explain",
    description = {
      "Check one key or dependency on all rows, and show two rows that break it.",
      "The exit status is 0 whether or not it holds, unless --check is given."
    },
    sortOptions = false,
    customSynopsis = {
      "keymine explain (PATH... | --snapshot NAME) --lhs A,B [--rhs C] [OPTIONS]",
      "   or: keymine explain (PATH... | --snapshot NAME) --duplicates [OPTIONS]"
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  keymine explain shipments.csv --lhs order_id,line_number",
      "  keymine explain --snapshot shipments --lhs postcode --rhs city --json"
    })
public final class ExplainCommand extends BaseCommand {
  @Parameters(paramLabel = "PATH", description = "Files, directories or globs on this machine.")
  private List<String> patterns = new ArrayList<>();

  @Option(names = "--snapshot", paramLabel = "NAME", description = "A snapshot on a cluster.")
  private @Nullable String snapshotName;

  @Option(
      names = "--snapshot-id",
      paramLabel = "ID",
      description = "Refuse a snapshot with another id, such as one re-created since a job ran.")
  private @Nullable String snapshotId;

  @Option(
      names = "--lhs",
      paramLabel = "A,B",
      description =
          "The key, or the left-hand side ('' for a constant column). Quote a name with a comma as in CSV: '\"a,b\",c'.")
  private List<String> lhsLists = new ArrayList<>();

  @Option(
      names = "--rhs",
      paramLabel = "C",
      description = "The determined column. Omit it to check a key.")
  private @Nullable String rhs;

  @Option(names = "--duplicates", description = "Check all columns as the key, to find equal rows.")
  private boolean duplicates;

  @Option(
      names = "--nulls",
      paramLabel = "equal|distinct",
      description = "Whether NULL equals NULL. Default: equal.")
  private NullSemantics nulls = NullSemantics.EQUAL;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Option(
      names = "--check",
      description = "Exit with status 4 if it does not hold, or 3 on fewer than two rows.")
  private boolean check;

  @Mixin private final FileSetOptions inputOptions = new FileSetOptions();
  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  private record CheckedItem(List<String> lhs, JsonObject explanation) {}

  @Override
  public Integer call() throws IOException {
    OptionChecks.require(
        patterns.isEmpty() != (snapshotName == null), "Give either PATH... or --snapshot NAME");
    OptionChecks.require(
        duplicates ? lhsLists.isEmpty() && rhs == null : !lhsLists.isEmpty(),
        "Give either --lhs A,B [--rhs C] or --duplicates");
    OptionChecks.require(
        snapshotId == null || snapshotName != null, "--snapshot-id needs --snapshot NAME");
    List<String> lhs = ColumnLists.parseLists(lhsLists);
    CheckedItem item;
    try (JobReporter reporter = new JobReporter(getEnvironment())) {
      item =
          snapshotName == null ? explainFiles(lhs, reporter) : explainSnapshot(snapshotName, lhs);
    }
    JsonObject explanation = item.explanation();
    getEnvironment()
        .printLine(
            json ? explanation.format() : ExplanationText.format(explanation, item.lhs(), rhs));
    if (check && explanation.getLong("row_count") < 2) {
      getEnvironment()
          .printMessage("Inconclusive: every key and dependency holds on fewer than two rows");
      return ExitStatus.PARTIAL;
    }
    return check && !explanation.getBoolean("holds") ? ExitStatus.DIFFERENT : ExitStatus.SUCCESS;
  }

  private CheckedItem explainFiles(List<String> givenLhs, JobReporter reporter) throws IOException {
    InputFiles.checkNoStreams(patterns);
    UnaryOperator<TableSchema> projection =
        duplicates
            ? UnaryOperator.identity()
            : RuleTask.ofViolations(new Rule(givenLhs, rhs))::projectSchema;
    try (LocalTable table = LocalTable.open(patterns, inputOptions, reporter, projection)) {
      List<String> lhs = duplicates ? table.getColumnNames() : givenLhs;
      return new CheckedItem(
          lhs,
          ExplanationJson.encodeExplanation(
              table.explain(lhs, rhs, nulls == NullSemantics.DISTINCT)));
    }
  }

  private CheckedItem explainSnapshot(String name, List<String> givenLhs) throws IOException {
    OptionChecks.require(
        inputOptions.isDefault(), "Input options apply to PATH; a snapshot has recorded its own");
    ApiClient client = clientOptions.createClient(getEnvironment());
    List<String> lhs =
        duplicates
            ? new RemoteSnapshots(client)
                .getSnapshot(name).getObjects("columns").stream()
                    .map(column -> column.getString("name"))
                    .toList()
            : givenLhs;
    JsonObject body =
        new JsonObject()
            .set("lhs", lhs)
            .set("rhs", rhs)
            .set("nulls", nulls)
            .set("snapshot_id", snapshotId);
    return new CheckedItem(
        lhs, client.send(ApiRequest.create("POST", "snapshots", name, "explain").withBody(body)));
  }
}
