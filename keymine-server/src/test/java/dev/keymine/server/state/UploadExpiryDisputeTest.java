package dev.keymine.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.snapshot.SnapshotView;
import dev.keymine.api.snapshot.Upload;
import dev.keymine.server.Fixtures;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** An upload began while one clock showed day 100, and the other day 108. */
class UploadExpiryDisputeTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final ExpiryDispute DISPUTE =
      Objects.requireNonNull(
          ExpiryDispute.findDispute(100 * DAY_MILLIS, 108 * DAY_MILLIS, DAY_MILLIS));

  @Test
  void refutesTheLaterClockOnlyIfAMajorityIsBeforeIt() {
    ClusterClock clock = new ClusterClock(() -> 100 * DAY_MILLIS);
    assertThat(DISPUTE.isStartRefuted(clock)).isFalse();

    clock.recordTimes(List.of(100 * DAY_MILLIS, 108 * DAY_MILLIS), 2);
    assertThat(DISPUTE.isStartRefuted(clock)).isFalse();

    clock.recordTimes(List.of(108 * DAY_MILLIS, 108 * DAY_MILLIS), 2);
    assertThat(DISPUTE.isStartRefuted(clock)).isFalse();

    clock.recordTimes(List.of(100 * DAY_MILLIS, 100 * DAY_MILLIS), 2);
    assertThat(DISPUTE.isStartRefuted(clock)).isTrue();
  }

  @Test
  void refutesAStartWithoutAReadingAtTheFirstOne() {
    ExpiryDispute dispute = ExpiryDispute.findDispute(Long.MIN_VALUE, 100 * DAY_MILLIS, DAY_MILLIS);
    ClusterClock clock = new ClusterClock(() -> 100 * DAY_MILLIS);
    assertThat(dispute).isNotNull();
    assertThat(dispute.isStartRefuted(clock)).isFalse();

    clock.recordTimes(List.of(100 * DAY_MILLIS, 108 * DAY_MILLIS, 108 * DAY_MILLIS), 2);

    assertThat(dispute.isStartRefuted(clock)).isTrue();
  }

  @Test
  void findsNoDisputeIfTheClocksAgree() {
    assertThat(ExpiryDispute.findDispute(DAY_MILLIS, DAY_MILLIS + 1, 1)).isNull();
  }

  @Test
  void countsTheLifetimeFromTheTimeOfTheMajorityAndNotOfTheEarlierClock() {
    Upload upload = new Upload("upload", "orders.csv", 1, 109 * DAY_MILLIS);
    SnapshotView view =
        new SnapshotView(Fixtures.createSnapshot("orders", 1), "ana", List.of(), 0, upload);
    byte[] stored =
        StateCodec.encodeValue(
            new SnapshotRecord(view, "digest").withExpiryDispute(DISPUTE).withRestoredFile(null));

    ClusterClock clock = new ClusterClock(() -> 107 * DAY_MILLIS);
    clock.recordTimes(List.of(100 * DAY_MILLIS, 107 * DAY_MILLIS, 107 * DAY_MILLIS), 2);

    SnapshotRecord decoded = StateCodec.decodeValue(stored, SnapshotRecord.class);
    SnapshotRecord corrected =
        decoded.expiryDispute().createCorrection(view.snapshot(), clock).updateRecord(decoded);

    assertThat(corrected.view().upload())
        .isEqualTo(new Upload("upload", "orders.csv", 1, 108 * DAY_MILLIS));
    assertThat(corrected.expiryDispute()).isNull();
  }
}
