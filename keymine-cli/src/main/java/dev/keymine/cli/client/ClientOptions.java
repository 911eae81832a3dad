package dev.keymine.cli.client;

import dev.keymine.cli.option.DurationConverter;
import dev.keymine.cli.process.ProcessEnvironment;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ClientConfig;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that contacts a cluster. */
public final class ClientOptions {
  public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(30);

  /** A job outlives a restart of all coordinators, so a wait for it does too. */
  private static final Duration WAIT_RETRY_TIMEOUT = Duration.ofMinutes(10);

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The coordinators' addresses and the token. Default: $KEYMINE_CONFIG.")
  private @Nullable Path configFile;

  @Option(
      names = "--retry-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "How long to retry while there is no leader. Default: 30s; 10m while waiting for a job.")
  private @Nullable Duration retryTimeout;

  public boolean hasConfigOption() {
    return configFile != null;
  }

  public ClientConfig loadConfig(ProcessEnvironment environment) throws IOException {
    String defaultFile = environment.variables().getOrDefault("KEYMINE_CONFIG", "");
    if (configFile == null && defaultFile.isEmpty()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "Give --config FILE or set KEYMINE_CONFIG; 'cluster start' writes DIR/client.properties");
    }
    return ClientConfig.load(
        configFile != null ? configFile : Path.of(defaultFile),
        environment.variables().get("KEYMINE_TOKEN"));
  }

  public ApiClient createClient(ProcessEnvironment environment) throws IOException {
    return new ApiClient(
        loadConfig(environment),
        Objects.requireNonNullElse(retryTimeout, DEFAULT_RETRY_TIMEOUT),
        environment::printMessage);
  }

  public Duration getWaitRetryTimeout() {
    return Objects.requireNonNullElse(retryTimeout, WAIT_RETRY_TIMEOUT);
  }
}
