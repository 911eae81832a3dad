package dev.keymine.server.state;

import dev.keymine.client.json.JsonObject;
import dev.keymine.raft.ReplicatedStore;
import dev.keymine.raft.model.ContentWriter;
import dev.keymine.raft.model.FileReference;
import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.ResultSummary;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** The replicated log as the leader of one term uses it. A refused command throws its error. */
public record TermLog(ReplicatedStore store, long term, StateQuota quota, ClusterClock clock) {
  public TermLog(ReplicatedStore store, long term, StateQuota quota) {
    this(store, term, quota, new ClusterClock(System::currentTimeMillis));
  }

  public String submitCommand(Command command) {
    return decodeReply(
        store.submit(term, CommittedCommands.requireReadable(StateCodec.encodeCommand(command))));
  }

  /** Submits the one change of a client's request, which no other attempt then repeats. */
  public String submitOnce(Command command) {
    String requestKey = RequestKey.findCurrent();
    return submitCommand(
        requestKey == null ? command : new Command.ExecuteOnce(requestKey, command));
  }

  /** Stores a new snapshot within the quota of its owner. */
  public void addSnapshot(SnapshotRecord snapshot) {
    var _ = quota.admitSnapshot(snapshot, () -> submitOnce(new Command.AddSnapshot(snapshot)));
  }

  /** Produces a result file, whose summary may be known only at its end. */
  @FunctionalInterface
  public interface ResultWriter {
    /** Writes the whole file to {@code output}, and returns its summary. */
    ResultSummary writeResult(OutputStream output) throws IOException;
  }

  /** Commits a result file for a driver, within the quota of the job's owner. */
  public void commitResult(DriverId driver, String version, ResultWriter writer) {
    AtomicReference<ResultSummary> summary = new AtomicReference<>();
    AtomicReference<Runnable> endReservation = new AtomicReference<>(() -> {});
    try {
      commitFile(
          output -> {
            ResultSummary written = writer.writeResult(output);
            summary.set(written);
            endReservation.set(quota.reserveResult(driver, written));
          },
          file ->
              new Command.CommitResult(
                  driver,
                  new StoredResult(
                      driver.jobId(), file, Objects.requireNonNull(summary.get()), version),
                  clock.getTimeMillis()));
    } finally {
      Objects.requireNonNull(endReservation.get()).run();
    }
  }

  /** The same for a result whose file is committed. */
  public void commitResult(DriverId driver, StoredResult result) {
    Runnable endReservation = quota.reserveResult(driver, result.summary());
    try {
      submitCommand(new Command.CommitResult(driver, result, clock.getTimeMillis()));
    } finally {
      endReservation.run();
    }
  }

  /**
   * Syncs a file on a majority of the coordinators, and then submits the command that refers to it.
   */
  public void commitFile(ContentWriter writer, Function<FileReference, Command> createCommand) {
    decodeReply(
        store
            .getFiles()
            .commitFile(
                term,
                writer,
                createCommand
                    .andThen(StateCodec::encodeCommand)
                    .andThen(CommittedCommands::requireReadable)));
  }

  /** Returns once the local state has every command that was committed before the call. */
  public void awaitReadBarrier() {
    store.awaitReadBarrier();
  }

  /** Returns the report of a complete check. */
  public JsonObject readReport(JobRecord job) {
    try {
      return JsonObject.parse(
          store
              .getFiles()
              .getVerifiedContent(Objects.requireNonNull(job.result()).file())
              .readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String decodeReply(byte[] reply) {
    return StateCodec.decodeValue(reply, Command.Reply.class).getValue();
  }
}
