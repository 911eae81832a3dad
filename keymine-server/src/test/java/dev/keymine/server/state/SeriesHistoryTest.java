package dev.keymine.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.cluster.User;
import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.server.Fixtures;
import dev.keymine.server.auth.SnapshotAccess;
import dev.keymine.server.state.SeriesHistory.Approval;
import dev.keymine.server.state.SeriesHistory.Member;
import dev.keymine.storage.spi.Snapshot;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeriesHistoryTest {
  private final ClusterState state = new ClusterState(() -> {});

  @Test
  void survivesARaftSnapshotAndIgnoresDeletionsOfOlderLogs() {
    Snapshot checked = addSnapshot("checked");
    addSnapshot("older");
    Approval approval = Approval.ofAcceptance(checked.id(), "ana");
    applyCommand(
        new Command.SubmitJob(
            JobSubmission.create("j1", "ana", null, checked, JobOptions.DEFAULT, 0)
                .withBaseline(new RowCountBaseline(null, null, List.of(approval)))));
    applyCommand(new Command.CancelJob(User.ADMIN, "j1", 1));
    applyCommand(new Command.DeleteSnapshot(User.ADMIN, "checked"));
    applyCommand(
        new Command.DeleteSnapshot(User.ADMIN, "older", null, /* keepsRowCount= */ null, null));

    ByteArrayOutputStream image = new ByteArrayOutputStream();
    state.writeSnapshot(image);
    ClusterState restarted = new ClusterState(() -> {});
    restarted.readSnapshot(new ByteArrayInputStream(image.toByteArray()));

    assertThat(restarted.getSeriesHistory().approvals()).containsExactly(approval);
    assertThat(restarted.getSeriesHistory().deletedSnapshots())
        .map(Member::name)
        .containsExactly("checked");
  }

  @Test
  void evictsOnlyDeletedSnapshotsWithoutAnApproval() {
    SeriesHistory history = new SeriesHistory();
    history.addApproval(Approval.ofAcceptance("0", "ana"));
    for (int i = 0; i <= 30_000; i++) {
      history.addDeletedSnapshot(
          new Member(
              Integer.toString(i), "table", i, i, new SnapshotAccess("ana", List.of()), false));
    }
    assertThat(history.findDeletedSnapshot("0")).isNotNull();
    assertThat(history.findDeletedSnapshot("1")).isNull();
    assertThat(history.findDeletedSnapshot("2")).isNotNull();
  }

  private Snapshot addSnapshot(String name) {
    Snapshot snapshot = Fixtures.createSnapshot(name, 2);
    applyCommand(
        new Command.AddSnapshot(
            new SnapshotRecord(new SnapshotView(snapshot, "ana", List.of(), 0), name)));
    return snapshot;
  }

  private void applyCommand(Command command) {
    var _ =
        StateCodec.decodeValue(
                state.applyCommand(StateCodec.encodeValue(command)), Command.Reply.class)
            .getValue();
  }
}
