package dev.keymine.cli.cluster;

import dev.keymine.cli.admin.ForceRejoinCommand;
import dev.keymine.cli.admin.WorkerCommands;
import dev.keymine.cli.command.BaseCommand;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.cli.terminal.TextTable;
import dev.keymine.client.json.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keymine cluster}. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine, and manage the workers of any cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ClusterCommand.Start.class,
      ClusterCommand.Status.class,
      ClusterCommand.Stop.class,
      ForceRejoinCommand.class,
      WorkerCommands.ListWorkers.class,
      WorkerCommands.ListCoordinators.class,
      WorkerCommands.SetSize.class,
      WorkerCommands.DrainWorker.class,
      WorkerCommands.RemoveWorker.class
    })
public final class ClusterCommand {
  abstract static class DirectoryCommand extends BaseCommand {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's state, credentials and logs.")
    Path directory = Path.of("");
  }

  @Command(
      name = "start",
      description = {
        "Start a cluster on this machine, and return when it is ready.",
        "With only --directory, start the nodes that are down."
      },
      footerHeading = "%nExample:%n",
      footer = {
        "  keymine cluster start --directory cluster --data-root data --workers 4",
        "  export KEYMINE_CONFIG=cluster/client.properties"
      })
  static final class Start extends DirectoryCommand {
    @Option(
        names = "--data-root",
        paramLabel = "ROOT",
        description = "Worker i reads shards under ROOT/worker-i, from 0.")
    @Nullable Path dataRoot;

    @Option(names = "--workers", paramLabel = "N", description = "The number of workers.")
    @Nullable Integer workerCount;

    @Option(names = "--coordinators", paramLabel = "N", description = "1, 3 or 5. Default: 3.")
    @Nullable Integer coordinatorCount;

    @Option(
        names = "--worker-heap",
        paramLabel = "SIZE",
        converter = ByteSizeConverter.class,
        description =
            "Each worker's heap. Default: the workers share 80%% of the machine's memory.")
    @Nullable Long workerHeapBytes;

    @Option(
        names = "--worker-memory",
        paramLabel = "SIZE",
        converter = ByteSizeConverter.class,
        description = "The part of each heap for rows and dictionaries. Default: 65%%.")
    @Nullable Long workerMemoryBytes;

    @Option(
        names = "--worker-threads",
        paramLabel = "N",
        description = "Each worker's compute threads. Default: the workers share the cores.")
    @Nullable Integer workerThreadCount;

    /**
     * Off because TLS costs each of many workers memory and handshakes, and protects nothing on one
     * machine. Turn it on to measure or test what nodes do between machines. See
     * journal/many-workers.md.
     */
    @Option(
        names = "--tls-on-loopback",
        description = "Use TLS between the nodes and HTTPS for the API, as between machines.")
    boolean tlsOnLoopback;

    @Override
    public Integer call() throws IOException {
      LocalCluster cluster;
      if (!ClusterFile.existsIn(directory) && dataRoot != null && workerCount != null) {
        cluster =
            LocalCluster.create(
                directory, applyOptions(ClusterSettings.of(workerCount, 3, dataRoot)));
      } else {
        cluster = LocalCluster.open(directory);
        ClusterSettings settings = applyOptions(cluster.getSettings());
        if (!settings.equals(cluster.getSettings())) {
          cluster = cluster.updateSettings(settings);
        }
      }
      cluster.startNodes();
      getEnvironment()
          .printMessage(
              "the cluster is ready; export KEYMINE_CONFIG=" + cluster.getClientConfigFile());
      return ExitStatus.SUCCESS;
    }

    private ClusterSettings applyOptions(ClusterSettings defaults) {
      return new ClusterSettings(
          Objects.requireNonNullElse(workerCount, defaults.workerCount()),
          Objects.requireNonNullElse(coordinatorCount, defaults.coordinatorCount()),
          Objects.requireNonNullElse(dataRoot, defaults.dataRoot()),
          defaults.dataRootShared(),
          Objects.requireNonNullElse(workerHeapBytes, defaults.workerHeapBytes()),
          Objects.requireNonNullElse(workerMemoryBytes, defaults.workerMemoryBytes()),
          Objects.requireNonNullElse(workerThreadCount, defaults.workerThreadCount()),
          tlsOnLoopback || defaults.tlsOnLoopback());
    }
  }

  @Command(
      name = "status",
      description = "List the processes of a cluster on this machine.",
      footerHeading = "%nExample:%n",
      footer = "  keymine cluster status --directory cluster --json")
  static final class Status extends DirectoryCommand {
    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    public Integer call() throws IOException {
      List<JsonObject> nodes =
          LocalCluster.open(directory).listNodes().stream().map(Status::encodeNode).toList();
      if (!json) {
        // The table would group the digits of a number.
        nodes.forEach(node -> node.set("pid", Objects.toString(node.get("pid"), "-")));
      }
      getEnvironment()
          .printLine(
              json
                  ? new JsonObject().set("nodes", nodes).format()
                  : TextTable.formatObjects(
                      nodes, List.of("id", "role", "pid", "alive", "leader", "state_directory")));
      return ExitStatus.SUCCESS;
    }

    private static JsonObject encodeNode(LocalCluster.Node node) {
      return new JsonObject()
          .set("id", node.id())
          .set("role", node.role())
          .set("pid", node.pid())
          .set("alive", node.pid() != null)
          .set("leader", node.leader())
          .set("state_directory", node.stateDirectory().toString());
    }
  }

  @Command(
      name = "stop",
      description = "Stop a cluster on this machine. Its snapshots, jobs and results remain.",
      footerHeading = "%nExample:%n",
      footer = "  keymine cluster stop --directory cluster")
  static final class Stop extends DirectoryCommand {
    @Override
    public Integer call() throws IOException {
      LocalCluster.open(directory).stopNodes();
      return ExitStatus.SUCCESS;
    }
  }
}
