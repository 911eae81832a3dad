package dev.keymine.server.state;

import static dev.keymine.server.state.SeriesSimulator.OWNER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.lattice.ColumnShape;
import dev.keymine.server.state.SeriesSimulator.Check;
import dev.keymine.testsupport.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code row_count_change} during a restore that release 0.3.0 began. */
class UnfinishedRestoreTest {
  private static final List<ColumnShape> CURRENT_SHAPES = List.of(ColumnShape.UNKNOWN);
  private static final Check THIRD_CHECK = Check.create(OWNER, 3, "10%");

  private final SeriesSimulator series = new SeriesSimulator();

  @BeforeEach
  void beginRestore() {
    series.applyCommand(new Command.BeginRestore("backup-1", /* exclusive= */ null));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesASeriesWhosePassMayNotBeRestored(boolean deletesSnapshot) {
    createSnapshotsAcrossUpgrade();
    series.runOlderCheck(Check.create(OWNER, 1, "10%").withPrevious(null, 500L));
    if (deletesSnapshot) {
      series.deleteSnapshot(2);
    }
    series.restartFromRaftSnapshot();

    assertThat(series.runCheck(THIRD_CHECK)).startsWith("CONFLICT").contains("backup-1");
  }

  /** Only the report of the missing check of version 3 has the row count of version 2. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesASnapshotWhoseOwnCheckMayNotBeRestored(boolean deletesFirstSnapshot) {
    createOlderSnapshots();
    series.runOlderCheck(Check.create(OWNER, 1, "10%").withPrevious(null, 500L));
    series.runOlderCheck(Check.create(OWNER, 2, "10%"));
    series.deleteOlderSnapshot(2);
    if (deletesFirstSnapshot) {
      series.deleteOlderSnapshot(1);
    }

    assertThat(series.runCheck(THIRD_CHECK)).startsWith("CONFLICT").contains("backup-1");
  }

  @Test
  void repeatsACheckThatIsRestored() {
    createOlderSnapshots();
    series.runOlderCheck(Check.create(OWNER, 2, "10%"));
    series.runOlderCheck(THIRD_CHECK);
    series.deleteOlderSnapshot(1);
    series.deleteOlderSnapshot(2);

    assertThat(series.runCheck(THIRD_CHECK)).startsWith("FAILED against orders-v2");
  }

  @Test
  void continuesAfterAPassWithAnExplicitBaseline() {
    createOlderSnapshots();
    assertThat(series.runCheck(THIRD_CHECK)).startsWith("CONFLICT");
    assertThat(series.runCheck(THIRD_CHECK.withPrevious(1, null))).startsWith("PASSED");
    series.createSnapshot(4, 500, CURRENT_SHAPES);
    series.createSnapshot(5, 500, CURRENT_SHAPES);

    assertThat(series.runCheck(Check.create(OWNER, 5, "10%")))
        .startsWith("PASSED against orders-v3");
  }

  @Test
  void continuesAfterTheRestoreHasFinished() {
    createOlderSnapshots();
    Backup.Settings settings = new Backup.Settings(List.of(), Map.of(), 0, List.of(), null);
    series.applyCommand(new Command.FinishRestore(settings, /* distrustsSize= */ true));

    assertThat(series.runCheck(THIRD_CHECK)).startsWith("FAILED against orders-v2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesASeriesThatWasCheckedSince(boolean deletesChecks) {
    createOlderSnapshots();
    series.runOlderCheck(Check.create(OWNER, 2, "10%"));
    series.runOlderCheck(THIRD_CHECK);
    if (deletesChecks) {
      series.listJobIds().forEach(series::deleteJob);
    }
    series.createSnapshot(4, 500, CURRENT_SHAPES);

    assertThat(series.runCheck(Check.create(OWNER, 4, "10%")))
        .startsWith("FAILED against orders-v2");
  }

  @Test
  void continuesASeriesThatWasCreatedAfterTheUpgrade() {
    series.createSnapshot(2, 500, CURRENT_SHAPES);
    series.createSnapshot(3, 500, CURRENT_SHAPES);

    assertThat(series.runCheck(THIRD_CHECK)).startsWith("PASSED against orders-v2");
  }

  /** The restore has yet to add the check in which version 2 passed the limit of 10%. */
  @Test
  @ExpectedFailure(bug = "W63", message = "PASSED against orders-v1")
  void refusesASeriesOfWhichOnlyAnotherCheckIsRestored() {
    createSnapshotsAcrossUpgrade();
    series.runOlderCheck(Check.create(OWNER, 1, "10%").withPrevious(null, 500L));
    series.runOlderCheck(Check.create(OWNER, 2, "10%").withPrevious(null, 5_000L));

    assertThat(series.runCheck(THIRD_CHECK)).doesNotStartWith("PASSED");
  }

  /** The restore has yet to add the earlier versions. */
  @Test
  @ExpectedFailure(bug = "X59", message = "SKIPPED against null")
  void refusesASeriesOfWhichNothingIsRestored() {
    series.createSnapshot(3, 500, CURRENT_SHAPES);

    assertThat(series.runCheck(THIRD_CHECK)).startsWith("CONFLICT");
  }

  /** No check of version 3 can be missing, so only an earlier version can cause a refusal. */
  private void createSnapshotsAcrossUpgrade() {
    series.createSnapshot(1, 500);
    series.createSnapshot(2, 1_000);
    series.createSnapshot(3, 500, CURRENT_SHAPES);
  }

  private void createOlderSnapshots() {
    series.createSnapshot(1, 500);
    series.createSnapshot(2, 1_000);
    series.createSnapshot(3, 500);
  }
}
