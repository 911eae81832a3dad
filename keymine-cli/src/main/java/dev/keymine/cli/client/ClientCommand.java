package dev.keymine.cli.client;

import dev.keymine.cli.command.BaseCommand;
import dev.keymine.client.ApiClient;
import java.io.IOException;
import picocli.CommandLine.Mixin;

/** A command that sends requests to a cluster. */
public abstract class ClientCommand extends BaseCommand {
  @Mixin protected final ClientOptions clientOptions = new ClientOptions();

  @Override
  public final Integer call() throws IOException {
    return execute(clientOptions.createClient(getEnvironment()));
  }

  /** Returns the exit status. */
  protected abstract int execute(ApiClient client) throws IOException;
}
