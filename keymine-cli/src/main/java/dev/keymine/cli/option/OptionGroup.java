package dev.keymine.cli.option;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Model.PositionalParamSpec;
import picocli.CommandLine.Spec;

/**
 * Options that are declared with picocli's programmatic API. {@code profile} and {@code join} use
 * no others, because the JVM generates a class for each annotation type that is read
 * (journal/one-process-speed.md). An annotated command includes a group as a {@code @Mixin}.
 */
public abstract class OptionGroup {
  private final List<ArgSpec> arguments = new ArrayList<>();

  /** Adds the options in the order of their declaration. Picocli calls this for a mixin. */
  @Spec
  public final void addOptionsTo(CommandSpec command) {
    arguments.forEach(command::add);
  }

  /** Declares the options of {@code group}, and returns it. */
  protected final <T extends OptionGroup> T includeGroup(T group) {
    arguments.addAll(((OptionGroup) group).arguments);
    return group;
  }

  protected final <T> OptionValue<T> declareOption(
      String name, String label, Class<T> type, String description) {
    return declareArgument(describeOption(name, label, type, description).build());
  }

  protected final <T> OptionValue<T> declareOption(
      String name, String label, Class<T> type, ITypeConverter<T> converter, String description) {
    return declareArgument(
        describeOption(name, label, type, description).converters(converter).build());
  }

  protected final OptionValue<List<String>> declareRepeatableOption(
      String name, String label, String description) {
    return declareArgument(
        describeOption(name, label, List.class, description).auxiliaryTypes(String.class).build());
  }

  /** If {@code negatable}, the prefix {@code --no-} sets the flag to false. */
  protected final OptionValue<Boolean> declareFlag(
      String name, boolean negatable, String description) {
    return declareArgument(
        OptionSpec.builder(name)
            .type(Boolean.class)
            .negatable(negatable)
            .description(description)
            .build());
  }

  /** Declares one or more positional parameters. */
  protected final OptionValue<List<String>> declareParameters(String label, String description) {
    return declareArgument(
        PositionalParamSpec.builder()
            .arity("1..*")
            .required(true)
            .paramLabel(label)
            .type(List.class)
            .auxiliaryTypes(String.class)
            .description(description)
            .build());
  }

  protected final <T> OptionValue<T> declareArgument(ArgSpec argument) {
    arguments.add(argument);
    return new OptionValue<>(argument);
  }

  protected static OptionSpec.Builder describeOption(
      String name, String label, Class<?> type, String description) {
    return OptionSpec.builder(name).paramLabel(label).type(type).description(description);
  }
}
