package dev.keymine.cli.cluster;

import dev.keymine.cli.command.BaseCommand;
import dev.keymine.cli.option.DurationConverter;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.rpc.security.CredentialFiles;
import dev.keymine.rpc.security.NodeCredentials;
import dev.keymine.rpc.security.NodeIdentity;
import dev.keymine.rpc.socket.TransportConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options and the life cycle that the {@code worker} and {@code coordinator} commands share.
 */
abstract class NodeCommand extends BaseCommand {
  /** Written to the state directory once the node listens. */
  static final String ADDRESS_FILE = "node.address";

  /** Below the lease of a job's state on a worker. */
  static final Duration MAX_SILENCE_TIMEOUT = Duration.ofSeconds(25);

  private static final int MIN_CARRIER_THREADS = 4;

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "The id of this node. Keep it across restarts.")
  String nodeId = "";

  @Option(
      names = "--coordinators",
      required = true,
      paramLabel = CoordinatorAddress.SYNTAX,
      description = CoordinatorAddress.DESCRIPTION)
  String coordinatorList = "";

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "This node's directory nodes/ID from 'keymine credentials create'.")
  Path credentialsDirectory = Path.of("");

  @Option(
      names = "--state-directory",
      required = true,
      paramLabel = "DIR",
      description = "A directory on a local disk for this node alone.")
  Path stateDirectory = Path.of("");

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "The interface to listen on, or 0.0.0.0 for all. Default: loopback.")
  InetAddress bindAddress = InetAddress.getLoopbackAddress();

  @Option(
      names = "--silence-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "When a silent peer's requests fail: 5s (default) to 25s. Raise it on all nodes if workers share cores.")
  Duration silenceTimeout = TransportConfig.DEFAULT_SILENCE_TIMEOUT;

  @Option(names = "--exit-with-process", hidden = true)
  @Nullable Long ownerPid;

  /** A started node. */
  record RunningNode(String address, Runnable stopAction, Runnable awaitAction) {}

  abstract RunningNode startNode(List<CoordinatorAddress> coordinators, NodeCredentials credentials)
      throws IOException;

  abstract boolean isCoordinator();

  final TransportConfig createTransportConfig(int port) {
    return new TransportConfig(nodeId, new InetSocketAddress(bindAddress, port))
        .withSilenceTimeout(silenceTimeout);
  }

  @Override
  public final Integer call() throws IOException {
    configureRuntime();
    OptionChecks.require(
        nodeId.matches(CoordinatorAddress.ID_PATTERN),
        "--id '" + nodeId + "' must be 1 to 64 letters, digits, dots, underscores or hyphens");
    OptionChecks.require(
        silenceTimeout.compareTo(TransportConfig.DEFAULT_SILENCE_TIMEOUT) >= 0
            && silenceTimeout.compareTo(MAX_SILENCE_TIMEOUT) <= 0,
        "--silence-timeout must be 5s to 25s: " + silenceTimeout.toMillis() + "ms");
    List<CoordinatorAddress> coordinators = CoordinatorAddress.parseList(coordinatorList);
    checkBindAddress(coordinators);
    NodeCredentials credentials =
        NodeCredentials.load(credentialsDirectory, new NodeIdentity(nodeId, isCoordinator()));
    OptionChecks.require(
        credentials.usesTls() || bindAddress.isLoopbackAddress(),
        "--credentials "
            + credentialsDirectory
            + " are those of 'cluster start', and valid only on loopback");
    StatePermissions.restrictNewFiles();
    CredentialFiles.createPrivateDirectories(stateDirectory);
    StatePermissions.restrictExistingFiles(stateDirectory);
    if (ownerPid != null) {
      var _ =
          ProcessHandle.of(ownerPid)
              .map(ProcessHandle::onExit)
              .orElseGet(() -> CompletableFuture.completedFuture(null))
              .thenRun(() -> Runtime.getRuntime().halt(ExitStatus.FAILURE));
    }
    ExitWatchdog watchdog = ExitWatchdog.start();
    RunningNode node = null;
    try {
      node = startNode(coordinators, credentials);
      Runtime.getRuntime().addShutdownHook(new Thread(node.stopAction()));
      Files.writeString(stateDirectory.resolve(ADDRESS_FILE), node.address());
      getEnvironment().printMessage(nodeId + " is listening on " + node.address());
      node.awaitAction().run();
    } catch (Throwable failure) {
      // A start that throws an exception has closed the node.
      if (node != null || failure instanceof Error) {
        watchdog.reportFailure();
      }
      throw failure;
    }
    return ExitStatus.SUCCESS;
  }

  private void checkBindAddress(List<CoordinatorAddress> coordinators) {
    for (CoordinatorAddress coordinator : coordinators) {
      OptionChecks.require(
          coordinator.isLoopback() == bindAddress.isLoopbackAddress(),
          coordinator.isLoopback()
              ? "--bind "
                  + bindAddress.getHostAddress()
                  + " needs coordinators that other machines can reach, not "
                  + coordinator.host()
              : "Coordinator "
                  + coordinator.host()
                  + " is not on loopback, where this node listens; pass --bind 0.0.0.0 or an address of this machine");
    }
  }

  private static void configureRuntime() {
    Properties properties = System.getProperties();
    properties.putIfAbsent(
        "java.util.logging.SimpleFormatter.format", "%1$tFT%1$tT.%1$tL%1$tz %4$s %5$s%6$s%n");
    // File I/O blocks a carrier, and a slow disk must leave one for heartbeats and cancellations.
    int carrierCount =
        Math.max(MIN_CARRIER_THREADS, 2 * Runtime.getRuntime().availableProcessors());
    properties.putIfAbsent(
        "jdk.virtualThreadScheduler.parallelism", Integer.toString(carrierCount));
  }
}
