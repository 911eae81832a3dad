package dev.keymine.cli.profile;

import dev.keymine.cli.option.OptionChecks;
import dev.keymine.client.format.ColumnLists;
import dev.keymine.client.format.ReportFormat;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keymine join}. */
@Command(
    name = "join",
    description = {
      "Count the matched rows, orphans, result rows and fan-out of a join, exactly.",
      TablesCommand.TABLE_HELP
    },
    sortOptions = false,
    customSynopsis = "keymine join LEFT RIGHT --on A,B[=C,D] [OPTIONS]",
    footerHeading = "%nExamples:%n",
    footer = {
      "  keymine join shipments.csv customers.parquet --on customer_id",
      "  keymine join shipments depots --on origin_depot_id=depot_id"
    })
public final class JoinCommand extends TablesCommand {
  /** An equals sign that an even number of quotes follows. */
  private static final Pattern SEPARATOR = Pattern.compile("=(?=(?:[^\"]*+\"[^\"]*+\")*+[^\"]*+$)");

  @Parameters(index = "0", paramLabel = "LEFT", description = "The left table.")
  private String left = "";

  @Parameters(index = "1", paramLabel = "RIGHT", description = "The right table.")
  private String right = "";

  @Option(
      names = "--on",
      paramLabel = "A,B[=C,D]",
      required = true,
      description =
          "The left columns, and the right ones if their names differ. It can be repeated.")
  private List<String> conditions = new ArrayList<>();

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    List<String> leftColumns = new ArrayList<>();
    List<String> rightColumns = new ArrayList<>();
    for (String condition : conditions) {
      List<String> sides = List.of(SEPARATOR.split(condition, -1));
      leftColumns.addAll(ColumnLists.parseLists(List.of(sides.getFirst())));
      rightColumns.addAll(ColumnLists.parseLists(List.of(sides.getLast())));
      OptionChecks.require(
          sides.size() <= 2 && !leftColumns.isEmpty() && leftColumns.size() == rightColumns.size(),
          "--on must be A,B or A,B=C,D, with equally many columns on each side: " + condition);
    }
    JsonObject join =
        new JsonObject()
            .set("columns", leftColumns)
            .set("references", new JsonObject().set("table", right).set("columns", rightColumns));
    return printReport(
        List.of(left, right),
        new JsonObject().set("join", join),
        json ? ReportFormat.JSON : ReportFormat.SUMMARY,
        0);
  }
}
