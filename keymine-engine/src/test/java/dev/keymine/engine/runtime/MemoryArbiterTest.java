package dev.keymine.engine.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions.Priority;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryArbiterTest {
  private static final JobTag ANA = createTag("ana", "ana");
  private static final JobTag BEN = createTag("ben", "ben");
  private static final JobTag NIGHTLY = new JobTag("nightly", 1, "admin", Priority.HIGH);

  private long nowNanos;
  private final MemoryArbiter arbiter = new MemoryArbiter(600, () -> nowNanos);
  private final List<String> preemptedIds = new ArrayList<>();

  @Test
  void releasedMemoryGoesToTheRefusedUserAndNotBackToTheLargerOne() {
    assertThat(tryCharge(BEN, 600)).isTrue();
    assertThat(tryCharge(ANA, 100)).isFalse();
    arbiter.refundJob(BEN, 150);
    assertThat(tryCharge(BEN, 51)).isFalse();
    assertThat(tryCharge(BEN, 50)).isTrue();
    assertThat(tryCharge(ANA, 100)).isTrue();
  }

  @Test
  void usersWithEqualRequestsTakeTurns() {
    assertThat(tryCharge(BEN, 400)).isTrue();
    assertThat(tryCharge(ANA, 400)).isFalse();
    arbiter.refundJob(BEN, 400);
    nowNanos++;
    assertThat(tryCharge(BEN, 400)).isFalse();
    assertThat(tryCharge(ANA, 400)).isTrue();
  }

  @Test
  void anAbandonedOrUnsatisfiableRequestHoldsNoMemory() {
    assertThat(tryCharge(BEN, 600)).isTrue();
    assertThat(tryCharge(ANA, 100)).isFalse();
    nowNanos += MemoryArbiter.CLAIM_TIMEOUT.toNanos() + 1;
    retryPastPreemptionDelay(NIGHTLY, 601);
    arbiter.refundJob(BEN, 600);
    assertThat(tryCharge(BEN, 600)).isTrue();
    assertThat(preemptedIds).isEmpty();
  }

  @Test
  void preemptsOnlyAsManyOfTheLargestUsersNewestJobsAsNeeded() {
    assertThat(tryCharge(createTag("eva", "eva"), 100)).isTrue();
    for (int i = 0; i < 10; i++) {
      assertThat(tryCharge(createTag("ben-" + i, "ben"), 50)).isTrue();
    }
    retryPastPreemptionDelay(ANA, 80);
    assertThat(preemptedIds).containsExactly("ben-9", "ben-8");
  }

  @Test
  void preemptsNeitherASimilarUserNorTheNightlyJob() {
    assertThat(tryCharge(NIGHTLY, 580)).isTrue();
    assertThat(tryCharge(BEN, 20)).isTrue();
    retryPastPreemptionDelay(ANA, 10);
    arbiter.refundJob(BEN, 20);
    nowNanos += MemoryArbiter.CLAIM_TIMEOUT.toNanos() + 1;
    assertThat(tryCharge(NIGHTLY, 20)).isTrue();
    retryPastPreemptionDelay(ANA, 1);
    assertThat(preemptedIds).isEmpty();
  }

  @Test
  void theNightlyJobGetsFiveSixthsBesideSixtyUsers() {
    List<JobTag> analysts = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      analysts.add(createTag("job-" + i, "user-" + i));
      assertThat(tryCharge(analysts.getLast(), 10)).isTrue();
    }
    assertThat(tryCharge(NIGHTLY, 500)).isFalse();
    analysts.forEach(tag -> arbiter.refundJob(tag, 10));
    assertThat(analysts.stream().filter(tag -> tryCharge(tag, 10))).hasSize(10);
    assertThat(tryCharge(NIGHTLY, 500)).isTrue();
  }

  private void retryPastPreemptionDelay(JobTag tag, long bytes) {
    for (int i = 0; i < 3; i++) {
      assertThat(preemptedIds).isEmpty();
      assertThat(tryCharge(tag, bytes)).isFalse();
      nowNanos += MemoryArbiter.PREEMPTION_DELAY.toNanos() / 2;
    }
  }

  private boolean tryCharge(JobTag tag, long bytes) {
    try {
      arbiter.chargeJob(tag, bytes, () -> preemptedIds.add(tag.jobId()));
      return true;
    } catch (KeymineException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.MEMORY_EXHAUSTED);
      return false;
    }
  }

  private static JobTag createTag(String jobId, String user) {
    return new JobTag(jobId, 1, user, Priority.NORMAL);
  }
}
