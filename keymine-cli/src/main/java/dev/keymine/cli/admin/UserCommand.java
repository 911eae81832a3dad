package dev.keymine.cli.admin;

import dev.keymine.api.cluster.User;
import dev.keymine.cli.client.ClientCommand;
import dev.keymine.cli.client.ListCommand;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.ClientConfig;
import dev.keymine.client.json.ClusterJson;
import dev.keymine.client.json.JsonObject;
import dev.keymine.common.KeymineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code user} commands. */
@Command(
    name = "user",
    description = "Add, revoke and list the users of a cluster (admins only).",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {UserCommand.Add.class, UserCommand.Revoke.class, UserCommand.ListUsers.class},
    footerHeading = "%nExample:%n",
    footer = "  keymine user add ana --output ana.properties")
public final class UserCommand {
  @Command(
      name = "add",
      description = "Add a user and print the token, which cannot be shown again.",
      footerHeading = "%nExamples:%n",
      footer = {
        "  keymine user add ana --output ana.properties",
        "  keymine user add nightly --high-priority --paths shipments"
      })
  static final class Add extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the new user.")
    String userName = "";

    @Option(names = "--admin", description = "May manage users, workers and all jobs.")
    boolean admin;

    @Option(names = "--high-priority", description = "May submit with --priority high.")
    boolean highPriority;

    @Option(names = "--monitor", description = "May read the metrics of every user.")
    boolean monitor;

    @Option(
        names = "--paths",
        paramLabel = "PATH",
        split = ",",
        description =
            "May create snapshots of these directories or files under the data roots, beside"
                + " users/NAME; '.' is all.")
    List<String> paths = new ArrayList<>();

    @Option(
        names = "--output",
        paramLabel = "FILE",
        description = "Instead of printing the token, create a --config file with mode 600.")
    @Nullable Path outputFile;

    @Override
    protected int execute(ApiClient client) throws IOException {
      if (outputFile == null) {
        getEnvironment().printLine(addUser(client));
        return ExitStatus.SUCCESS;
      }
      // The file is created first, because a token that cannot be saved is lost.
      ClientConfig config = clientOptions.loadConfig(getEnvironment());
      Files.createFile(
          outputFile,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      try {
        Files.writeString(
            outputFile,
            new ClientConfig(config.coordinators(), addUser(client), config.caCertificate())
                .format());
      } catch (KeymineException failure) {
        Files.delete(outputFile);
        throw failure;
      }
      return ExitStatus.SUCCESS;
    }

    private String addUser(ApiClient client) {
      JsonObject user =
          ClusterJson.encodeUser(new User(userName, admin, highPriority, paths, monitor));
      // With a token of the client's choice, the request can be repeated.
      byte[] token = new byte[User.TOKEN_BYTES];
      new SecureRandom().nextBytes(token);
      user.set("token", HexFormat.of().formatHex(token));
      return client.send(ApiRequest.create("POST", "users").withBody(user)).getString("token");
    }
  }

  @Command(
      name = "revoke",
      description = "Invalidate a user's token. The user's jobs and snapshots stay.",
      footerHeading = "%nExample:%n",
      footer = "  keymine user revoke ana")
  static final class Revoke extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the user.")
    String userName = "";

    @Override
    protected int execute(ApiClient client) {
      client.send(ApiRequest.create("DELETE", "users", userName));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "list",
      description = "List the users and their permissions.",
      footerHeading = "%nExample:%n",
      footer = "  keymine user list --json")
  static final class ListUsers extends ListCommand {
    ListUsers() {
      super("users", "name", "admin", "high_priority", "paths", "monitor");
    }
  }
}
