package dev.keymine.cli.admin;

import dev.keymine.cli.client.ClientCommand;
import dev.keymine.cli.client.ListCommand;
import dev.keymine.cli.option.OptionChecks;
import dev.keymine.cli.process.ExitStatus;
import dev.keymine.client.ApiClient;
import dev.keymine.client.ApiRequest;
import dev.keymine.client.RemoteSnapshots;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cluster} subcommands that list nodes and manage workers through the API. */
public final class WorkerCommands {
  private WorkerCommands() {}

  /** {@code cluster workers}. */
  @Command(
      name = "workers",
      description = "List the registered workers, as the leader sees them.",
      footerHeading = "%nExample:%n",
      footer = "  keymine cluster workers --json")
  public static final class ListWorkers extends ListCommand {
    public ListWorkers() {
      super(
          "workers",
          "id",
          "address",
          "alive",
          "draining",
          "driver_count",
          "thread_count",
          "memory_bytes",
          "disk_free_bytes",
          "version");
    }
  }

  /** {@code cluster coordinators}. */
  @Command(
      name = "coordinators",
      description = "List the coordinators, as the leader sees them.",
      footerHeading = "%nExample:%n",
      footer = "  keymine cluster coordinators --json")
  public static final class ListCoordinators extends ListCommand {
    public ListCoordinators() {
      super("coordinators", "id", "url", "state", "version");
    }
  }

  /** {@code cluster drain-worker}. */
  @Command(
      name = "drain-worker",
      description = "Start no new drivers on a worker. It still serves its shards.",
      footerHeading = "%nExamples:%n",
      footer = {
        "  keymine cluster drain-worker worker-7 --wait",
        "  keymine cluster drain-worker worker-7 --undo"
      })
  public static final class DrainWorker extends ClientCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Parameters(paramLabel = "ID", description = "The id of the worker.")
    String workerId = "";

    @Option(names = "--wait", description = "Return when the worker hosts no driver.")
    boolean waitRequested;

    @Option(names = "--undo", description = "Let the worker host drivers again.")
    boolean undo;

    @Override
    protected int execute(ApiClient client) {
      OptionChecks.require(!(undo && waitRequested), "--wait and --undo exclude each other");
      client.send(ApiRequest.create(undo ? "DELETE" : "PUT", "workers", workerId, "drain"));
      while (waitRequested && hasDrivers(client)) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
      return ExitStatus.SUCCESS;
    }

    private boolean hasDrivers(ApiClient client) {
      return client.send(ApiRequest.create("GET", "workers")).getObjects("workers").stream()
          .anyMatch(worker ->
              worker.getString("id").equals(workerId) && worker.getLong("driver_count") > 0);
    }
  }

  /** {@code cluster set-size}. */
  @Command(
      name = "set-size",
      description =
          "Declare the number of workers, which a snapshot without --expect-shards requires.",
      footerHeading = "%nExample:%n",
      footer = "  keymine cluster set-size 200")
  public static final class SetSize extends ClientCommand {
    @Parameters(paramLabel = "N", description = "How many workers hold the tables' shards.")
    int workerCount;

    @Override
    protected int execute(ApiClient client) {
      new RemoteSnapshots(client).setClusterSize(workerCount);
      return ExitStatus.SUCCESS;
    }
  }

  /** {@code cluster remove-worker}. */
  @Command(
      name = "remove-worker",
      description = "Unregister a stopped worker, so that new snapshots do not wait for it.",
      footerHeading = "%nExample:%n",
      footer = "  keymine cluster remove-worker worker-7")
  public static final class RemoveWorker extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "The id of the worker.")
    String workerId = "";

    @Override
    protected int execute(ApiClient client) {
      client.send(ApiRequest.create("DELETE", "workers", workerId));
      return ExitStatus.SUCCESS;
    }
  }
}
