package dev.keymine.server.coordinator;

import dev.keymine.server.protocol.DriverId;
import dev.keymine.server.protocol.ResultSummary;
import dev.keymine.server.raft.ContentWriter;
import dev.keymine.server.raft.FileReference;
import dev.keymine.server.raft.ReplicatedStore;
import java.util.function.Function;

/** The replicated log as the leader of one term uses it. A refused command throws its error. */
record TermLog(ReplicatedStore store, long term) {
  String submitCommand(Command command) {
    return decodeReply(store.submit(term, StateCodec.encodeCommand(command)));
  }

  /** Syncs a result file on a majority of the coordinators, and then commits it for a driver. */
  void commitResult(DriverId driver, ResultSummary summary, ContentWriter writer) {
    Function<FileReference, byte[]> createCommand =
        file ->
            StateCodec.encodeValue(
                new Command.CommitResult(
                    driver,
                    new StoredResult(driver.jobId(), file, summary),
                    System.currentTimeMillis()));
    decodeReply(store.getFiles().commitFile(writer, createCommand));
  }

  /** Returns once the local state has every command that was committed before the call. */
  void awaitReadBarrier() {
    store.awaitReadBarrier();
  }

  private static String decodeReply(byte[] reply) {
    return StateCodec.decodeValue(reply, Command.Reply.class).getValue();
  }
}
