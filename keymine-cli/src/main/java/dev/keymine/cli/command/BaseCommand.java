package dev.keymine.cli.command;

import dev.keymine.cli.option.OptionGroup;
import dev.keymine.cli.process.ProcessEnvironment;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A subcommand. {@link #call} returns the exit status or throws a {@code KeymineException}. */
public abstract class BaseCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec specification;

  /** Creates the specification of a command that has no annotations. */
  protected final CommandSpec createSpecification(List<OptionGroup> groups) {
    specification = CommandSpec.wrapWithoutInspection(this);
    for (OptionGroup group : groups) {
      group.addOptionsTo(specification);
    }
    return specification;
  }

  protected final CommandLine getCommandLine() {
    return Objects.requireNonNull(specification).commandLine();
  }

  protected final ProcessEnvironment getEnvironment() {
    return ((RootCommand) getCommandLine().getCommandSpec().root().userObject()).getEnvironment();
  }
}
