package dev.keymine.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BucketHealthTest {
  private long nowNanos;
  private final BucketHealth health = new BucketHealth(() -> nowNanos);

  @Test
  void refusesRequestsForAWhileAfterAnOutage() {
    advanceClock(25);
    health.recordFailure(0, "Connection reset");
    advanceClock(4);
    assertThat(health.findOutageCause()).isEqualTo("Connection reset");
    advanceClock(1);
    assertThat(health.findOutageCause()).isNull();
  }

  @Test
  void ignoresAFailureWithoutRetries() {
    advanceClock(1);
    health.recordFailure(0, "S3 answered 404");
    assertThat(health.findOutageCause()).isNull();
  }

  @Test
  void ignoresAFailureWhileOtherRequestsSucceed() {
    advanceClock(1);
    health.recordSuccess();
    advanceClock(24);
    health.recordFailure(0, "S3 answered 503");
    assertThat(health.findOutageCause()).isNull();
  }

  private void advanceClock(int seconds) {
    nowNanos += TimeUnit.SECONDS.toNanos(seconds);
  }
}
