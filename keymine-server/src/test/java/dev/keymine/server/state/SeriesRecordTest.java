package dev.keymine.server.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.ErrorLimit;
import dev.keymine.api.RowCountChange;
import dev.keymine.api.RuleSettings;
import dev.keymine.api.join.SnapshotBinding;
import dev.keymine.common.ErrorCode;
import dev.keymine.server.state.SeriesRecord.Load;
import org.junit.jupiter.api.Test;

/** The transitions of a series whose checks overlap, repeat or arrive out of order. */
class SeriesRecordTest {
  private static final Load FIRST = createLoad(1, 100);

  private SeriesRecord series = SeriesRecord.create("ana", "orders", FIRST);

  @Test
  void keepsNewerBaselineWhenOlderCheckFinishesLast() {
    Load second = beginCheck(2, 103);
    Load third = beginCheck(3, 106);
    recordPass(third);
    recordPass(second);
    assertThat(series.baseline()).isEqualTo(third);
    assertThat(series.candidates()).isEmpty();
  }

  @Test
  void keepsNewerCandidateWhenOlderCheckPasses() {
    Load third = beginCheck(3, 200);
    Load second = beginCheck(2, 103);
    recordPass(second);
    assertThat(series.baseline()).isEqualTo(second);
    assertThat(series.candidates()).containsExactly(third);
  }

  @Test
  void refusesVerdictThatDependsOnRunningCheck() {
    Load second = beginCheck(2, 200);
    assertConflict(() -> beginCheck(3, 100), "disputed");
    recordPass(second);
    recordPass(beginCheck(3, 100));
    assertThat(series.baseline()).isEqualTo(second);
  }

  @Test
  void refusesSnapshotOlderThanBaseline() {
    recordPass(beginCheck(3, 103));
    assertConflict(() -> beginCheck(2, 100), "--previous-snapshot");
  }

  @Test
  void comparesRepeatedCheckWithSameBaseline() {
    Load second = beginCheck(2, 95);
    recordPass(second);
    beginCheck(2, 95);
    assertThat(series.baseline()).isEqualTo(FIRST);
    recordPass(second);
    assertThat(series.baseline()).isEqualTo(second);
  }

  @Test
  void withdrawsPassThatStricterLimitsFail() {
    Load second = beginCheck(2, 95);
    recordPass(second);
    series = series.beginCheck(second, createRule("1%"));
    assertThat(series).isEqualTo(SeriesRecord.create("ana", "orders", FIRST));
  }

  @Test
  void ignoresPassThatBeganBeforeBaselineWasSet() {
    Load second = beginCheck(2, 200);
    series = SeriesRecord.create("ana", "orders", FIRST);
    recordPass(second);
    assertThat(series.baseline()).isEqualTo(FIRST);
  }

  @Test
  void limitsCandidateCount() {
    for (int i = 0; i < SeriesRecord.MAX_CANDIDATE_COUNT; i++) {
      beginCheck(2 + i, 100);
    }
    assertConflict(() -> beginCheck(1000, 100), "keymine series set orders --rows 100");
  }

  private Load beginCheck(int day, long rowCount) {
    Load load = createLoad(day, rowCount);
    series = series.beginCheck(load, createRule("10%"));
    return load;
  }

  private void recordPass(Load load) {
    series = series.recordPass(load.snapshot().id());
  }

  private static void assertConflict(Runnable check, String expectedText) {
    assertThatThrownBy(check::run)
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining(expectedText);
  }

  private static Load createLoad(int day, long rowCount) {
    return new Load(new SnapshotBinding("orders-" + day, "id-" + day), rowCount, day);
  }

  private static RowCountChange createRule(String maxDecrease) {
    return new RowCountChange(
        new ErrorLimit(maxDecrease), null, "orders", null, null, RuleSettings.DEFAULT);
  }
}
