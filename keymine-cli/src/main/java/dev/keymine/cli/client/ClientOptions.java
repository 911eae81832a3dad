package dev.keymine.cli.client;

import dev.keymine.cli.option.DurationConverter;
import dev.keymine.cli.option.OptionGroup;
import dev.keymine.cli.option.OptionValue;
import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ClientConfig;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;

/** The options of every command that contacts a cluster. */
public final class ClientOptions extends OptionGroup {
  public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(30);

  /** A job outlives a restart of all coordinators, so a wait for it does too. */
  private static final Duration WAIT_RETRY_TIMEOUT = Duration.ofMinutes(10);

  private final OptionValue<Path> configFile =
      declareOption(
          "--config",
          "FILE",
          Path.class,
          "The coordinators' addresses and the token. Default: $KEYMINE_CONFIG.");
  private final OptionValue<Duration> retryTimeout =
      declareOption(
          "--retry-timeout",
          "DURATION",
          Duration.class,
          new DurationConverter(),
          "How long to retry while there is no leader. Default: 30s; 10m while waiting for a job.");

  public boolean hasConfigOption() {
    return configFile.find() != null;
  }

  public ClientConfig loadConfig(ProcessEnvironment environment) throws IOException {
    String defaultFile = environment.variables().getOrDefault("KEYMINE_CONFIG", "");
    if (!hasConfigOption() && defaultFile.isEmpty()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "Give --config FILE or set KEYMINE_CONFIG; 'cluster start' writes DIR/client.properties");
    }
    return ClientConfig.load(
        Objects.requireNonNullElseGet(configFile.find(), () -> Path.of(defaultFile)),
        environment.variables().get("KEYMINE_TOKEN"));
  }

  public ApiClient createClient(ProcessEnvironment environment) throws IOException {
    return new ApiClient(
        loadConfig(environment),
        retryTimeout.getOrDefault(DEFAULT_RETRY_TIMEOUT),
        environment::printMessage);
  }

  public Duration getWaitRetryTimeout() {
    return retryTimeout.getOrDefault(WAIT_RETRY_TIMEOUT);
  }
}
