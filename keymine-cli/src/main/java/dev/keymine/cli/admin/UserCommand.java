package dev.keymine.cli.admin;

import dev.keymine.api.cluster.User;
import dev.keymine.cli.client.ClientCommand;
import dev.keymine.cli.client.ListCommand;
import dev.keymine.cli.option.OptionChecks;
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
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code user} commands. */
@Command(
    name = "user",
    description = "Manage the users of a cluster (admins only).",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      UserCommand.Add.class,
      UserCommand.Rotate.class,
      UserCommand.SetPermissions.class,
      UserCommand.Revoke.class,
      UserCommand.ListUsers.class,
      UserCommand.Review.class,
      UserCommand.Confirm.class
    },
    footerHeading = "%nExample:%n",
    footer = "  keymine user add ana --output ana.properties")
public final class UserCommand {
  static final class PermissionOptions {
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

    JsonObject encodePermissions(String userName) {
      return ClusterJson.encodePermissions(new User(userName, admin, highPriority, paths, monitor));
    }
  }

  /** A command that gives a user a new token, and prints or saves it. */
  abstract static class TokenCommand extends ClientCommand {
    @Option(
        names = "--output",
        paramLabel = "FILE",
        description = "Instead of printing the token, create a --config file with mode 600.")
    @Nullable Path outputFile;

    @Override
    protected int execute(ApiClient client) throws IOException {
      if (outputFile == null) {
        getEnvironment().printLine(issueToken(client));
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
            new ClientConfig(config.coordinators(), issueToken(client), config.caCertificate())
                .format());
      } catch (KeymineException failure) {
        Files.delete(outputFile);
        throw failure;
      }
      return ExitStatus.SUCCESS;
    }

    abstract JsonObject submitToken(ApiClient client, String token);

    private String issueToken(ApiClient client) {
      // With a token of the client's choice, the request can be repeated.
      byte[] token = new byte[User.TOKEN_BYTES];
      new SecureRandom().nextBytes(token);
      return submitToken(client, HexFormat.of().formatHex(token)).getString("token");
    }
  }

  @Command(
      name = "add",
      description = "Add a user and print the token, which cannot be shown again.",
      footerHeading = "%nExamples:%n",
      footer = {
        "  keymine user add ana --output ana.properties",
        "  keymine user add nightly --high-priority --paths shipments"
      })
  static final class Add extends TokenCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the new user.")
    String userName = "";

    @Mixin PermissionOptions permissions = new PermissionOptions();

    @Override
    JsonObject submitToken(ApiClient client, String token) {
      JsonObject body =
          permissions.encodePermissions(userName).set("name", userName).set("token", token);
      return client.send(ApiRequest.create("POST", "users").withBody(body));
    }
  }

  @Command(
      name = "rotate",
      description =
          "Replace a user's token, and print the new one. The user keeps all grants, snapshots and jobs.",
      footerHeading = "%nExample:%n",
      footer = "  keymine user rotate ana --output ana-new.properties")
  static final class Rotate extends TokenCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the user.")
    String userName = "";

    @Override
    JsonObject submitToken(ApiClient client, String token) {
      return client.send(
          ApiRequest.create("POST", "users", userName, "token")
              .withBody(new JsonObject().set("token", token)));
    }
  }

  @Command(
      name = "set-permissions",
      description = "Replace a user's permissions with those that are given.",
      footerHeading = "%nExample:%n",
      footer = "  keymine user set-permissions ana --paths sales,orders --high-priority")
  static final class SetPermissions extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the user.")
    String userName = "";

    @Mixin PermissionOptions permissions = new PermissionOptions();

    @Override
    protected int execute(ApiClient client) {
      client.send(
          ApiRequest.create("PUT", "users", userName, "permissions")
              .withBody(permissions.encodePermissions(userName)));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "revoke",
      description =
          "Remove a user for good. Its jobs and snapshots stay, and a later user of the name inherits nothing.",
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
      super("users", "name", "admin", "high_priority", "paths", "monitor", "state", "reused_name");
    }
  }

  @Command(
      name = "review",
      description =
          "List the users that a restore has disabled, with what 'user confirm' would let them read.",
      footerHeading = "%nExample:%n",
      footer = "  keymine user review")
  static final class Review extends ListCommand {
    Review() {
      super("unconfirmed", "name", "admin", "high_priority", "paths", "monitor", "reader_of");
    }
  }

  @Command(
      name = "confirm",
      description = "Enable the tokens and grants that a restore has disabled.",
      footerHeading = "%nExamples:%n",
      footer = {
        "  keymine user confirm ana --without-snapshots salaries",
        "  keymine user confirm --all"
      })
  static final class Confirm extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "Users, or '*' for the grants to every user.")
    List<String> userNames = new ArrayList<>();

    @Option(names = "--all", description = "Confirm everything that 'user review' lists.")
    boolean all;

    @Option(
        names = "--without-snapshots",
        paramLabel = "SNAPSHOT",
        split = ",",
        description = "Remove these users from the readers of these snapshots.")
    List<String> excludedNames = new ArrayList<>();

    @Override
    protected int execute(ApiClient client) {
      OptionChecks.require(all == userNames.isEmpty(), "Give either the names of users or --all");
      List<String> names =
          all
              ? client
                  .send(ApiRequest.create("GET", "unconfirmed"))
                  .getObjects("unconfirmed")
                  .stream()
                  .map(access -> access.getString("name"))
                  .toList()
              : userNames;
      for (String name : names) {
        client.send(
            ApiRequest.create("POST", "users", name, "confirm")
                .withBody(new JsonObject().set("without_snapshots", excludedNames)));
        getEnvironment().printMessage("Confirmed " + name);
      }
      return ExitStatus.SUCCESS;
    }
  }
}
