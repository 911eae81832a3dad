package dev.keymine.cli.command;

import dev.keymine.cli.process.ProcessEnvironment;

/** The command above all subcommands, which gives them the environment of the process. */
public interface RootCommand {
  ProcessEnvironment getEnvironment();
}
