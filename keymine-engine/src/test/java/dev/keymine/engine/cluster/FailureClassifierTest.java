package dev.keymine.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Failure;
import dev.keymine.common.KeymineException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureClassifierTest {
  @ParameterizedTest
  @CsvSource({
    "UNAVAILABLE, REASSIGN_WORK, true, true",
    "SHARD_UNAVAILABLE, READ_OTHER_REPLICA, false, false",
    "STATE_LOST, RECOMPUTE_STATE, true, false",
    "MEMORY_EXHAUSTED, RETRY_WITH_LESS_MEMORY, true, false",
    "CANCELLED, RESTART_TASK, true, true",
    "STALE_EPOCH, RESTART_TASK, false, true",
    "DISK_FULL, FAIL_JOB, false, false",
    "INVALID_INPUT, FAIL_JOB, false, false",
    "INTERNAL, FAIL_JOB, false, false"
  })
  void classifiesCode(
      ErrorCode code, RecoveryAction expected, boolean isWorkerFault, boolean isAborted) {
    KeymineException exception = new KeymineException(code, "test");

    assertThat(FailureClassifier.classifyFailure(exception.getFailure())).isEqualTo(expected);
    assertThat(FailureClassifier.isWorkerFault(exception)).isEqualTo(isWorkerFault);
    assertThat(FailureClassifier.isAborted(exception)).isEqualTo(isAborted);
  }

  @Test
  void failsJobForLostShard() {
    assertThat(FailureClassifier.classifyFailure(Failure.ofLostShard("a.csv")))
        .isEqualTo(RecoveryAction.FAIL_JOB);
  }

  @Test
  void treatsReporterOfPeerFailureAsResponsive() {
    KeymineException timeout = new KeymineException(ErrorCode.UNAVAILABLE, "timeout");

    assertThat(FailureClassifier.isUnresponsive(timeout)).isTrue();
    assertThat(FailureClassifier.isUnresponsive(timeout.attributeToPeer("w1"))).isFalse();
  }

  @Test
  void treatsOwnInterruptAsNoWorkerFault() {
    Thread.currentThread().interrupt();
    boolean isWorkerFault =
        FailureClassifier.isWorkerFault(new KeymineException(ErrorCode.CANCELLED, "test"));

    assertThat(Thread.interrupted()).isTrue();
    assertThat(isWorkerFault).isFalse();
  }
}
