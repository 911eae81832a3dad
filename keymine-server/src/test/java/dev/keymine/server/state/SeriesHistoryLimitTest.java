package dev.keymine.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.server.auth.SnapshotAccess;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeriesHistoryLimitTest {
  @Test
  void keepsTheRowCountsButOnlyTheNewestReaders() {
    SeriesHistory history = new SeriesHistory();
    SnapshotAccess access = new SnapshotAccess("ana", Collections.nCopies(1_000, "ben"));
    for (int i = 0; i < 150; i++) {
      history.addDeletedSnapshot(new SeriesHistory.Member("id" + i, "name", i, i, access, false));
    }

    List<SeriesHistory.Member> members = history.createImage().deletedSnapshots();

    assertThat(members).hasSize(150);
    assertThat(members.subList(0, 50)).allMatch(member -> member.access().readers().isEmpty());
    assertThat(members.subList(50, 150)).allMatch(member -> member.access().equals(access));
  }
}
