package dev.keymine.client.format;

import dev.keymine.client.json.JsonObject;
import dev.keymine.report.model.Names;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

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

  private static void addOption(StringJoiner command, String name, @Nullable String value) {
    if (value != null) {
      // Alone, such a value would be taken for an option or for a file of arguments.
      command.add(name + (value.matches("(?s)[-@].*") ? "=" : " ") + quoteArgument(value));
    }
  }

  static String formatColumns(List<String> names) {
    return names.stream().allMatch(name -> name.matches("[^\",]+"))
        ? String.join(",", names)
        : ColumnLists.formatList(names);
  }

  /** Quotes for bash and zsh. The result is one line, without terminal control sequences. */
  private static String quoteArgument(String argument) {
    if (argument.matches("[\\w./,:+-][\\w./,:+=-]*")) {
      return argument;
    }
    if (argument.chars().noneMatch(character -> Names.isInvisible((char) character))) {
      return argument.contains("'") && argument.matches("[^\"$`\\\\!]*")
          ? '"' + argument + '"'
          : "'" + argument.replace("'", "'\\''") + "'";
    }
    StringBuilder quoted = new StringBuilder("$'");
    for (byte unit : argument.getBytes(StandardCharsets.UTF_8)) {
      boolean plain = unit >= ' ' && unit <= '~' && unit != '\'' && unit != '\\';
      quoted.append(plain ? Character.toString(unit) : "\\x" + HexFormat.of().toHexDigits(unit));
    }
    return quoted + "'";
  }
}
