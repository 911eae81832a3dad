package dev.keymine.server.service;

import static dev.keymine.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.RowAccess;
import dev.keymine.api.cluster.BackupEntries;
import dev.keymine.raft.ReplicatedStore;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.server.membership.WorkerDirectory;
import dev.keymine.server.state.Backup;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.StateCodec;
import dev.keymine.server.state.StateQuota;
import dev.keymine.server.state.TermLog;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore on a real log, whose commands are measured. */
class BackupOperationsTest {
  /** About 4 MB of JSON. The leader holds a command several times, in a heap of 128 MiB or more. */
  private static final int MAX_COMMAND_ENTRY_COUNT = RowAccess.MAX_STORED_COUNT / 4;

  private final ClusterState state = new ClusterState(this::recordCommand);
  private final AtomicInteger storedEntryCount = new AtomicInteger();
  private final AtomicInteger largestEntryCount = new AtomicInteger();

  @Test
  void restoresAFullAuditLogInSmallCommands(@TempDir Path directory) throws IOException {
    InMemoryTransport transport = new InMemoryTransport();
    try (ReplicatedStore store =
        ReplicatedStore.start(
            new StoreConfig("leader", List.of("leader"), directory, 4096, 0),
            state,
            transport,
            new RequestRouter(),
            _ -> {})) {
      waitUntil(() -> store.getLeadership().isLeader());
      TermLog log =
          new TermLog(store, store.getLeadership().term(), new StateQuota(state, 128 << 20));
      WorkerDirectory workers = new WorkerDirectory(List.of(), _ -> true, () -> {});

      new BackupOperations(
              state, log, transport, new SnapshotOperations(state, log, transport, workers))
          .restoreBackup(new ByteArrayInputStream(createBackup()));
    }

    assertThat(state.listRowAccesses().size()).isEqualTo(RowAccess.MAX_STORED_COUNT);
    assertThat(largestEntryCount.get())
        .as("audit entries of the largest command")
        .isLessThanOrEqualTo(MAX_COMMAND_ENTRY_COUNT);
  }

  private void recordCommand() {
    int entryCount = state.listRowAccesses().size();
    largestEntryCount.accumulateAndGet(
        entryCount - storedEntryCount.getAndSet(entryCount), Math::max);
  }

  private static byte[] createBackup() throws IOException {
    List<RowAccess> auditLog =
        IntStream.range(0, RowAccess.MAX_STORED_COUNT)
            .mapToObj(i -> new RowAccess(i, "ana", "orders", "snapshot-id", "violations"))
            .toList();
    Backup.Settings settings =
        new Backup.Settings(List.of(), Map.of(), 0, auditLog, null, List.of(), List.of(), null);
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (ZipOutputStream archive = new ZipOutputStream(content)) {
      archive.putNextEntry(new ZipEntry(BackupEntries.MANIFEST));
      archive.write("{}".getBytes(StandardCharsets.UTF_8));
      archive.putNextEntry(new ZipEntry(BackupEntries.STATE));
      StateCodec.writeValue(new Backup("id", List.of(), List.of(), settings, false, null), archive);
    }
    return content.toByteArray();
  }
}
