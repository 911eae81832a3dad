package dev.keymine.server.state;

import dev.keymine.raft.ReplicatedStore;
import dev.keymine.raft.model.ContentWriter;
import dev.keymine.raft.model.FileReference;
import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.ResultSummary;
import java.util.function.Function;

/** The replicated log as the leader of one term uses it. A refused command throws its error. */
public record TermLog(ReplicatedStore store, long term) {
  public String submitCommand(Command command) {
    return decodeReply(
        store.submit(term, CommittedCommands.requireReadable(StateCodec.encodeCommand(command))));
  }

  /** Commits a result file for a driver. */
  public void commitResult(
      DriverId driver, ResultSummary summary, String version, ContentWriter writer) {
    commitFile(
        writer,
        file ->
            new Command.CommitResult(
                driver,
                new StoredResult(driver.jobId(), file, summary, version),
                System.currentTimeMillis()));
  }

  /**
   * Syncs a file on a majority of the coordinators, and then submits the command that refers to it.
   */
  public void commitFile(ContentWriter writer, Function<FileReference, Command> createCommand) {
    decodeReply(
        store
            .getFiles()
            .commitFile(
                writer,
                createCommand
                    .andThen(StateCodec::encodeValue)
                    .andThen(CommittedCommands::requireReadable)));
  }

  /** Returns once the local state has every command that was committed before the call. */
  public void awaitReadBarrier() {
    store.awaitReadBarrier();
  }

  private static String decodeReply(byte[] reply) {
    return StateCodec.decodeValue(reply, Command.Reply.class).getValue();
  }
}
