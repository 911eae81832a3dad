package dev.keymine.cli;

import dev.keymine.cli.command.BaseCommand;
import dev.keymine.cli.process.ExitStatus;
import java.io.IOException;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    description = "Print the completion script for bash and zsh.",
    footerHeading = "%nExample:%n",
    footer = "  source <(keymine completion)")
final class CompletionCommand extends BaseCommand {
  @Override
  public Integer call() throws IOException {
    CommandLine root = Main.createCommandLine(getEnvironment());
    Main.listSubcommands().forEach((name, factory) -> root.addSubcommand(name, factory.get()));
    getEnvironment().printLine(AutoComplete.bash("keymine", root));
    return ExitStatus.SUCCESS;
  }
}
