package dev.keymine.client.format;

import static dev.keymine.report.format.CommandArguments.addOption;
import static dev.keymine.report.format.CommandArguments.formatColumns;
import static dev.keymine.report.format.CommandArguments.quoteArgument;

import dev.keymine.client.json.JsonObject;
import java.util.List;
import java.util.StringJoiner;

/** Writes the shell command that lists the rows which break a rule of a check. */
final class ListingCommand {
  private ListingCommand() {}

  /** {@code options} is the rule's {@code listing}, and {@code tableArguments} name the table. */
  static String formatCommand(List<String> tableArguments, JsonObject options) {
    JsonObject listing = options.getObject("violations");
    StringJoiner command = new StringJoiner(" ", "keymine violations ", "");
    tableArguments.forEach(argument -> command.add(quoteArgument(argument)));
    if (listing.hasValue("not_null")) {
      addOption(command, "--not-null", formatColumns(listing.getStrings("not_null")));
    } else {
      addOption(command, "--lhs", formatColumns(listing.getStrings("lhs")));
    }
    if (listing.hasValue("references")) {
      JsonObject reference = listing.getObject("references");
      addOption(command, "--references", reference.findString("snapshot"));
      addOption(command, "--referenced-columns", formatColumns(reference.getStrings("columns")));
    }
    addOption(command, "--rhs", listing.findString("rhs"));
    addOption(command, "--rule-where", listing.findString("where"));
    options
        .getObject("column_types")
        .forEach((name, type) -> addOption(command, "--column-type", name + "=" + type));
    addOption(command, "--nulls", options.findString("nulls"));
    return command + (listing.getBoolean("minority_only") ? " --minority-only" : "");
  }
}
