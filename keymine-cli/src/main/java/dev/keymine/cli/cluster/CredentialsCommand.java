package dev.keymine.cli.cluster;

import dev.keymine.cli.command.BaseCommand;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.client.ClientConfig;
import dev.keymine.rpc.security.CertificateAuthority;
import dev.keymine.rpc.security.CredentialFiles;
import dev.keymine.rpc.security.NodeIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keymine credentials}. */
@Command(
    name = "credentials",
    description = "Create, renew and revoke the certificates and the admin token of a cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      CredentialsCommand.Create.class,
      CredentialsCommand.Issue.class,
      CredentialsCommand.Renew.class,
      CredentialsCommand.Revoke.class
    })
public final class CredentialsCommand {
  static final String CLIENT_CONFIG_FILE = "client.properties";

  /** A command on the directory of the CA. */
  abstract static class AuthorityCommand extends BaseCommand {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "The directory of the CA.")
    Path directory = Path.of("");

    final int reportIssued(int nodeCount) {
      getEnvironment()
          .printMessage(
              "Issued credentials for %d node(s) in %s, valid until %s"
                  .formatted(
                      nodeCount,
                      directory.resolve(CredentialFiles.NODES_DIRECTORY),
                      LocalDate.now(ZoneId.systemDefault())
                          .plusDays(CertificateAuthority.NODE_VALIDITY.toDays())));
      return ExitStatus.SUCCESS;
    }
  }

  @Command(
      name = "issue",
      description = "Write DIR/nodes/ID for further nodes, or for a coordinator on another host.",
      footerHeading = "%nExample:%n",
      footer = "  keymine credentials issue --directory credentials --workers worker-200")
  static class Issue extends AuthorityCommand {
    @Option(
        names = "--coordinators",
        paramLabel = CoordinatorAddress.SYNTAX,
        description = CoordinatorAddress.DESCRIPTION)
    @Nullable String coordinatorList;

    @Option(
        names = "--workers",
        arity = "1..*",
        split = ",",
        paramLabel = "ID",
        description = "The ids of workers.")
    List<String> workerIds = new ArrayList<>();

    @Option(
        names = "--hosts",
        split = ",",
        paramLabel = "HOST",
        description =
            "Further names or addresses for every coordinator's certificate, such as that of a load balancer.")
    List<String> extraHosts = new ArrayList<>();

    @Override
    public final Integer call() throws IOException {
      OptionChecks.require(
          coordinatorList != null || !workerIds.isEmpty(), "Give --coordinators or --workers");
      List<CoordinatorAddress> coordinators =
          coordinatorList == null ? List.of() : CoordinatorAddress.parseList(coordinatorList);
      for (String workerId : workerIds) {
        OptionChecks.require(
            workerId.matches(CoordinatorAddress.ID_PATTERN),
            "Worker id '"
                + workerId
                + "' must be 1 to 64 letters, digits, dots, underscores or hyphens");
      }
      CertificateAuthority authority = getAuthority(coordinators);
      for (CoordinatorAddress coordinator : coordinators) {
        authority.issueCredentials(
            new NodeIdentity(coordinator.id(), true),
            Stream.concat(Stream.of(coordinator.getHostWithoutBrackets()), extraHosts.stream())
                .toList());
      }
      workerIds.forEach(
          workerId -> authority.issueCredentials(new NodeIdentity(workerId, false), List.of()));
      return reportIssued(coordinators.size() + workerIds.size());
    }

    CertificateAuthority getAuthority(List<CoordinatorAddress> coordinators) throws IOException {
      return CertificateAuthority.open(directory);
    }
  }

  @Command(
      name = "create",
      description = {
        "Create a CA, the admin token, client.properties, and DIR/nodes/ID for each node.",
        "Copy to a node only its own directory. Keep ca.key off the nodes."
      },
      footerHeading = "%nExample:%n",
      footer =
          "  keymine credentials create --directory credentials --coordinators a,b,c --workers worker-{0..199}")
  static final class Create extends Issue {
    @Override
    CertificateAuthority getAuthority(List<CoordinatorAddress> coordinators) throws IOException {
      OptionChecks.require(!coordinators.isEmpty(), "Give --coordinators");
      Path clientConfigFile = directory.resolve(CLIENT_CONFIG_FILE);
      OptionChecks.require(
          !Files.exists(clientConfigFile),
          clientConfigFile + " exists; create credentials in a new directory");
      CertificateAuthority authority = CertificateAuthority.create(directory);
      writeClientConfig(clientConfigFile, coordinators, directory, false);
      return authority;
    }
  }

  @Command(
      name = "renew",
      description =
          "Replace the key and the certificate of every node in DIR/nodes. The old ones stay valid until they expire.",
      footerHeading = "%nExample:%n",
      footer = "  keymine credentials renew --directory credentials")
  static final class Renew extends AuthorityCommand {
    @Override
    public Integer call() {
      return reportIssued(CertificateAuthority.open(directory).renewCredentials());
    }
  }

  @Command(
      name = "revoke",
      description =
          "Revoke every certificate that a node has had, and delete DIR/nodes/ID. Then copy DIR/revoked.txt to the credentials of every node.",
      footerHeading = "%nExample:%n",
      footer = "  keymine credentials revoke --directory credentials worker-7")
  static final class Revoke extends AuthorityCommand {
    @Parameters(paramLabel = "ID", description = "The id of the node.")
    String nodeId = "";

    @Override
    public Integer call() {
      NodeIdentity node = CertificateAuthority.open(directory).revokeCredentials(nodeId);
      getEnvironment()
          .printMessage(
              "Revoked %s. A node refuses it once you have copied %s into that node's credentials; it needs no restart"
                  .formatted(nodeId, directory.resolve(CredentialFiles.REVOCATIONS)));
      if (node.isCoordinator()) {
        getEnvironment()
            .printMessage(
                "Clients still accept its certificate, and it had the admin token. If its credentials have leaked, create new ones for the whole cluster");
      }
      return ExitStatus.SUCCESS;
    }
  }

  static void writeClientConfig(
      Path file,
      List<CoordinatorAddress> coordinators,
      Path credentialsDirectory,
      boolean httpsOnLoopback)
      throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path caCertificate =
        credentialsDirectory.resolve(CredentialFiles.CA_CERTIFICATE).toAbsolutePath();
    ClientConfig config =
        new ClientConfig(
            coordinators.stream()
                .map(coordinator -> coordinator.getApiUrl(httpsOnLoopback))
                .toList(),
            CredentialFiles.readAdminToken(credentialsDirectory),
            Files.exists(caCertificate) ? directory.relativize(caCertificate) : null);
    CredentialFiles.createPrivateFile(file, config.format());
  }
}
