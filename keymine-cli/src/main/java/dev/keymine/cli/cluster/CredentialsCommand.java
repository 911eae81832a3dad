package dev.keymine.cli.cluster;

import dev.keymine.cli.command.BaseCommand;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.client.ClientConfig;
import dev.keymine.rpc.security.CredentialFiles;
import dev.keymine.rpc.security.CredentialsGenerator;
import dev.keymine.rpc.security.NodeCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keymine credentials}. */
@Command(
    name = "credentials",
    description = "Create the keys and the admin token of a cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = CredentialsCommand.Create.class)
public final class CredentialsCommand {
  static final String CLIENT_CONFIG_FILE = "client.properties";

  @Command(
      name = "create",
      description = {
        "Create a CA, the nodes' certificate and key, the admin token and client.properties.",
        "Workers need ca.pem, node.pem and node.key; coordinators also admin.token; the"
            + " administrator client.properties and ca.pem."
      },
      footerHeading = "%nExample:%n",
      footer = "  keymine credentials create --directory credentials --coordinators a,b,c")
  static final class Create extends BaseCommand {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "Where to write the files.")
    Path directory = Path.of("");

    @Option(
        names = "--coordinators",
        required = true,
        paramLabel = CoordinatorAddress.SYNTAX,
        description = CoordinatorAddress.DESCRIPTION)
    String coordinators = "";

    @Option(
        names = "--hosts",
        split = ",",
        paramLabel = "HOST",
        description =
            "Further names or addresses for the certificate, such as those of spare coordinators or *.example.com.")
    List<String> extraHosts = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      List<CoordinatorAddress> addresses = CoordinatorAddress.parseList(coordinators);
      List<String> hosts =
          Stream.concat(
                  addresses.stream().map(CoordinatorAddress::getHostWithoutBrackets),
                  extraHosts.stream())
              .toList();
      Path clientConfigFile = directory.resolve(CLIENT_CONFIG_FILE);
      OptionChecks.require(
          !Files.exists(clientConfigFile),
          clientConfigFile + " exists; create credentials in a new directory");
      writeClientConfig(
          clientConfigFile, addresses, CredentialsGenerator.createCredentials(directory, hosts));
      getEnvironment().printMessage("created credentials in " + directory);
      return ExitStatus.SUCCESS;
    }
  }

  static void writeClientConfig(
      Path file, List<CoordinatorAddress> coordinators, NodeCredentials credentials)
      throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    ClientConfig config =
        new ClientConfig(
            coordinators.stream().map(CoordinatorAddress::getApiUrl).toList(),
            credentials.readAdminToken(),
            directory.relativize(credentials.getCaCertificateFile().toAbsolutePath()));
    CredentialFiles.createPrivateFile(file, config.format());
  }
}
