package dev.keymine.cli.option;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.ArgSpec;

/** The value of an option or a parameter of an {@link OptionGroup}, after parsing. */
public record OptionValue<T>(ArgSpec specification) {
  /** Returns the value, or null if the command line has none. */
  public @Nullable T find() {
    return specification.getValue();
  }

  public T getOrDefault(T defaultValue) {
    return Objects.requireNonNullElse(find(), defaultValue);
  }
}
