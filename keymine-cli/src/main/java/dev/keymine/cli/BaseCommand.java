package dev.keymine.cli;

import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A subcommand. {@link #call} returns the exit status or throws a {@code KeymineException}. */
public abstract class BaseCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec specification;

  protected final CommandLine getCommandLine() {
    return Objects.requireNonNull(specification).commandLine();
  }

  protected final ProcessEnvironment getEnvironment() {
    return ((Main) getCommandLine().getCommandSpec().root().userObject()).getEnvironment();
  }
}
