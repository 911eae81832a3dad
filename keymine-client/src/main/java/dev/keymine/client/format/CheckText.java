package dev.keymine.client.format;

import static dev.keymine.report.format.Phrases.formatCount;

import dev.keymine.api.RuleSettings;
import dev.keymine.api.RuleVerdict;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.KeymineException;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultItem;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** Lays out the report of a check, for people and as JUnit XML. */
public final class CheckText {
  private CheckText() {}

  /** Returns the verdict of each rule of the JSON {@code report}. */
  public static List<RuleVerdict> listVerdicts(JsonObject report) {
    return report.getObjects("checks").stream()
        .map(check ->
            new RuleVerdict(
                check.getString("kind"),
                formatRule(check, report),
                check.findString("name"),
                check.getEnum("severity", RuleSettings.Severity.FAIL),
                getStatus(check),
                check.getLong("violation_count")))
        .toList();
  }

  static String formatSummary(JsonObject report) {
    return formatSummary(report, _ -> listSnapshotArguments(report));
  }

  /**
   * {@code tableArguments} gives the arguments that name the table in the command for a broken
   * rule's listing.
   */
  public static String formatSummary(
      JsonObject report, Function<JsonObject, List<String>> tableArguments) {
    List<JsonObject> checks = report.getObjects("checks");
    StringBuilder text = new StringBuilder();
    for (JsonObject check : checks) {
      boolean selectsNoRow = check.hasValue("where") && check.getLong("selected_row_count") == 0;
      if (getStatus(check) != RuleVerdict.Status.PASSED
          || check.getLong("violation_count") > 0
          || selectsNoRow) {
        text.append(
            switch (getStatus(check)) {
              case PASSED -> "passed  ";
              case SKIPPED -> "SKIPPED ";
              case WARNED -> "WARNING ";
              case FAILED -> "FAILED  ";
            });
        text.append(
            formatNamedRule(check, report)
                + ": "
                + (selectsNoRow ? "the condition selects no row" : formatCounts(check, report))
                + "\n");
        Stream.concat(formatWitness(check).stream(), formatCommand(check, tableArguments))
            .forEach(line -> text.append("          " + line + "\n"));
      }
    }
    String scope =
        formatCount(checks.size(), "rule", "rules")
            + " on "
            + formatCount(report.getLong("row_count"), "row", "rows");
    long failedCount = countChecks(checks, RuleVerdict.Status.FAILED);
    long warningCount =
        checks.size() - failedCount - countChecks(checks, RuleVerdict.Status.PASSED);
    return text
        + (failedCount == 0 ? "Passed: " : "Failed: " + failedCount + " of ")
        + scope
        + (warningCount == 0 ? "" : ", with " + formatCount(warningCount, "warning", "warnings"))
        + "\n";
  }

  /**
   * Row values, and directories, which hold partition values, are left out, since a build server
   * shows the file to more than the readers.
   */
  static String formatJunit(JsonObject report) {
    List<JsonObject> checks = report.getObjects("checks");
    StringWriter text = new StringWriter();
    try {
      XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
      xml.writeStartDocument("UTF-8", "1.0");
      xml.writeStartElement("testsuite");
      xml.writeAttribute("name", "keymine check");
      xml.writeAttribute("tests", Integer.toString(checks.size()));
      xml.writeAttribute("failures", Long.toString(countChecks(checks, RuleVerdict.Status.FAILED)));
      for (JsonObject check : checks) {
        xml.writeCharacters("\n");
        xml.writeStartElement("testcase");
        xml.writeAttribute("classname", check.getString("kind"));
        xml.writeAttribute("name", formatNamedRule(check, report));
        writeOutcome(check, report, xml);
        xml.writeEndElement();
      }
      xml.writeEndDocument();
      xml.close();
    } catch (XMLStreamException e) {
      throw KeymineException.from(e);
    }
    return text + "\n";
  }

  /** JUnit has no warnings, so a warning is the output of a test that has passed. */
  private static void writeOutcome(JsonObject check, JsonObject report, XMLStreamWriter xml)
      throws XMLStreamException {
    RuleVerdict.Status status = getStatus(check);
    if (status == RuleVerdict.Status.PASSED) {
      return;
    }
    if (status == RuleVerdict.Status.WARNED) {
      xml.writeStartElement("system-out");
      xml.writeCharacters("Warning: " + formatCounts(check, report) + "\n");
    } else {
      xml.writeStartElement(status == RuleVerdict.Status.FAILED ? "failure" : "skipped");
      xml.writeAttribute("message", formatCounts(check, report));
    }
    Stream<String> positions = formatPublicPositions(check.getObjects("witness"));
    xml.writeCharacters(
        Stream.concat(positions, formatCommand(check, _ -> listSnapshotArguments(report)))
            .collect(Collectors.joining("\n")));
    xml.writeEndElement();
  }

  /** Numbers the directories, in place of their names, if files of one name are in several. */
  private static Stream<String> formatPublicPositions(List<JsonObject> rows) {
    List<String> shards = rows.stream().map(row -> row.getString("shard")).distinct().toList();
    List<String> fileNames =
        shards.stream().map(shard -> shard.replaceFirst("(?s).*/", "")).toList();
    boolean isAmbiguous = fileNames.stream().distinct().count() < shards.size();
    return rows.stream()
        .map(row -> {
          int index = shards.indexOf(row.getString("shard"));
          return formatPosition(row, fileNames.get(index))
              + (isAmbiguous ? " in directory " + (index + 1) + " of " + shards.size() : "");
        });
  }

  static String formatItem(JsonObject item) {
    return new ResultItem(item.getString("kind"), item.getStrings("lhs"), item.findString("rhs"))
        .formatText();
  }

  /** The reports that release 0.1.0 stored have only {@code passed}. */
  private static RuleVerdict.Status getStatus(JsonObject check) {
    return check.getEnum(
        "verdict",
        check.getBoolean("passed") ? RuleVerdict.Status.PASSED : RuleVerdict.Status.FAILED);
  }

  private static long countChecks(List<JsonObject> checks, RuleVerdict.Status status) {
    return checks.stream().filter(check -> getStatus(check) == status).count();
  }

  private static List<String> listSnapshotArguments(JsonObject report) {
    return report.hasValue("snapshot")
        ? List.of("--snapshot", report.getString("snapshot"))
        : List.of();
  }

  /** Returns the command that lists the rows of a broken rule, or nothing. */
  private static Stream<String> formatCommand(
      JsonObject check, Function<JsonObject, List<String>> tableArguments) {
    if (check.getBoolean("passed") || !check.hasValue("listing")) {
      return Stream.of();
    }
    JsonObject listing = check.getObject("listing");
    List<String> arguments = tableArguments.apply(listing);
    return arguments.isEmpty()
        ? Stream.of()
        : Stream.of(ListingCommand.formatCommand(arguments, listing));
  }

  private static String formatNamedRule(JsonObject check, JsonObject report) {
    return (check.hasValue("name") ? Names.formatName(check.getString("name")) + ": " : "")
        + formatRule(check, report);
  }

  private static String formatRule(JsonObject check, JsonObject report) {
    String rule =
        switch (check.getString("kind")) {
          case "min_rows" -> "min_rows " + report.getLong("min_rows");
          case RuleVerdict.ROW_COUNT_CHANGE_KIND -> RuleVerdict.ROW_COUNT_CHANGE_KIND;
          case "not_null" -> "not_null " + Names.formatNames(check.getStrings("lhs"));
          case "foreign_key" -> JoinText.formatRule(check);
          default -> formatItem(check);
        };
    if (!check.hasValue("where")) {
      return rule;
    }
    String where = check.getString("where").strip();
    return rule
        + " where "
        + (where.chars().anyMatch(character -> Names.isInvisible((char) character))
            ? Names.quote(where)
            : where);
  }

  private static String formatChange(JsonObject check, long rowCount) {
    if (!check.hasValue("previous_row_count")) {
      return "no previous snapshot was found; pass --previous-snapshot or --previous-rows";
    }
    long previousCount = check.getLong("previous_row_count");
    return "%s after %s%s; %s is %s"
        .formatted(
            formatCount(rowCount, "row", "rows"),
            formatCount(previousCount),
            check.hasValue("previous_snapshot")
                ? " in " + Names.formatName(check.getString("previous_snapshot"))
                : "",
            rowCount < previousCount ? "max_decrease" : "max_increase",
            formatCount(check.getLong("max_violations")));
  }

  private static String formatCounts(JsonObject check, JsonObject report) {
    long count = check.getLong("violation_count");
    return switch (check.getString("kind")) {
      case "min_rows" -> "the table has " + formatCount(report.getLong("row_count"), "row", "rows");
      case RuleVerdict.ROW_COUNT_CHANGE_KIND -> formatChange(check, report.getLong("row_count"));
      case "not_null" -> formatCount(count, "NULL", "NULLs");
      case "foreign_key" -> JoinText.formatOrphans(check);
      default ->
          "%s to remove from %s; max_violations is %s"
              .formatted(
                  formatCount(count, "row", "rows"),
                  formatCount(check.getLong("violating_group_count"), "group", "groups"),
                  formatCount(check.getLong("max_violations")));
    };
  }

  private static List<String> formatWitness(JsonObject check) {
    List<String> columns = new ArrayList<>(check.getStrings("lhs"));
    if (check.hasValue("rhs")) {
      columns.add(check.getString("rhs"));
    }
    List<String> lines = new ArrayList<>();
    for (JsonObject row : check.getObjects("witness")) {
      StringJoiner line =
          new StringJoiner(", ", formatPosition(row, row.getString("shard")) + ": ", "");
      for (String column : ColumnLists.expandStructs(columns, row)) {
        String value = row.getObject("values").findString(column);
        line.add(Names.formatName(column) + "=" + (value == null ? "NULL" : Names.quote(value)));
      }
      lines.add(line.toString());
    }
    return lines;
  }

  private static String formatPosition(JsonObject row, String shardName) {
    return "row " + row.getLong("row") + " of " + Names.formatName(shardName);
  }
}
