package dev.keymine.report.format;

import dev.keymine.report.model.Names;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes the arguments of the shell commands that reports suggest. */
public final class CommandArguments {
  private CommandArguments() {}

  public static void addOption(StringJoiner command, String name, @Nullable String value) {
    if (value != null) {
      // Alone, such a value would be taken for an option or for a file of arguments.
      command.add(name + (value.matches("(?s)[-@].*") ? "=" : " ") + quoteArgument(value));
    }
  }

  /** Returns the value of an option that takes columns, which are quoted as in CSV if need be. */
  public static String formatColumns(List<String> names) {
    return names.stream().allMatch(name -> name.matches("[^\",]+"))
        ? String.join(",", names)
        : names.stream()
            .map(name -> '"' + name.replace("\"", "\"\"") + '"')
            .collect(Collectors.joining(","));
  }

  /** Quotes for bash and zsh. The result is one line, without terminal control sequences. */
  public static String quoteArgument(String argument) {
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
