package dev.keymine.cli.profile;

import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.option.OptionGroup;
import dev.keymine.cli.option.OptionValue;
import dev.keymine.client.format.ColumnLists;
import dev.keymine.client.format.ReportFormat;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.PositionalParamSpec;

/** {@code keymine join}. {@link OptionGroup} says why it has no annotations. */
public final class JoinCommand extends TablesCommand {
  /** An equals sign that an even number of quotes follows. */
  private static final Pattern SEPARATOR = Pattern.compile("=(?=(?:[^\"]*+\"[^\"]*+\")*+[^\"]*+$)");

  private final JoinOptions arguments = new JoinOptions();

  private static final class JoinOptions extends OptionGroup {
    final OptionValue<String> left = declareTable("0", "LEFT", "The left table.");
    final OptionValue<String> right = declareTable("1", "RIGHT", "The right table.");
    final OptionValue<List<String>> conditions =
        declareArgument(
            describeOption(
                    "--on",
                    "A,B[=C,D]",
                    List.class,
                    "The left columns, and the right ones if their names differ. It can be repeated.")
                .auxiliaryTypes(String.class)
                .required(true)
                .build());
    final OptionValue<Boolean> json =
        declareFlag("--json", /* negatable= */ false, "Print one JSON object.");

    private OptionValue<String> declareTable(String index, String label, String description) {
      return declareArgument(
          PositionalParamSpec.builder()
              .index(index)
              .arity("1")
              .required(true)
              .paramLabel(label)
              .type(String.class)
              .description(description)
              .build());
    }
  }

  private JoinCommand() {}

  public static CommandSpec createSpecification() {
    JoinCommand command = new JoinCommand();
    CommandSpec specification =
        command.createSpecification(List.of(command.tablesOptions, command.arguments));
    specification
        .usageMessage()
        .description(
            "Count the matched rows, orphans, result rows and fan-out of a join, exactly.",
            TABLE_HELP)
        .sortOptions(false)
        .customSynopsis("keymine join LEFT RIGHT --on A,B[=C,D] [OPTIONS]")
        .footerHeading("%nExamples:%n")
        .footer(
            "  keymine join shipments.csv customers.parquet --on customer_id",
            "  keymine join shipments depots --on origin_depot_id=depot_id");
    return specification;
  }

  @Override
  public Integer call() throws IOException {
    List<String> leftColumns = new ArrayList<>();
    List<String> rightColumns = new ArrayList<>();
    for (String condition : arguments.conditions.getOrDefault(List.of())) {
      List<String> sides = List.of(SEPARATOR.split(condition, -1));
      leftColumns.addAll(ColumnLists.parseLists(List.of(sides.getFirst())));
      rightColumns.addAll(ColumnLists.parseLists(List.of(sides.getLast())));
      OptionChecks.require(
          sides.size() <= 2 && !leftColumns.isEmpty() && leftColumns.size() == rightColumns.size(),
          "--on must be A,B or A,B=C,D, with equally many columns on each side: " + condition);
    }
    String right = arguments.right.getOrDefault("");
    JsonObject join =
        new JsonObject()
            .set("columns", leftColumns)
            .set("references", new JsonObject().set("table", right).set("columns", rightColumns));
    return printReport(
        List.of(arguments.left.getOrDefault(""), right),
        new JsonObject().set("join", join),
        arguments.json.getOrDefault(false) ? ReportFormat.JSON : ReportFormat.SUMMARY,
        0);
  }
}
