package dev.keymine.rpc.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Failure;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Acknowledgement;
import dev.keymine.rpc.Request;
import org.junit.jupiter.api.Test;

class FailureEncodingTest {
  private record Ping() implements Request<Acknowledgement> {}

  @Test
  void keepsInnermostPeerAcrossTwoHops() {
    KeymineException timeout = new KeymineException(ErrorCode.UNAVAILABLE, "timeout");

    KeymineException received =
        transmitFailure(
            transmitFailure(timeout.attributeToPeer("reducer")).attributeToPeer("relay"));

    assertThat(received).hasMessage("timeout");
    assertThat(received.getFailure())
        .isEqualTo(new Failure(ErrorCode.UNAVAILABLE, "reducer", null));
  }

  @Test
  void namesNoPeerForOtherCodes() {
    KeymineException exhausted = new KeymineException(ErrorCode.MEMORY_EXHAUSTED, "full");

    assertThat(transmitFailure(exhausted.attributeToPeer("reducer")).getFailure())
        .isEqualTo(Failure.ofCode(ErrorCode.MEMORY_EXHAUSTED));
  }

  @Test
  void keepsLostShard() {
    Failure failure = Failure.ofLostShard("a.csv");

    assertThat(transmitFailure(new KeymineException(failure, "lost", null)).getFailure())
        .isEqualTo(failure);
  }

  private static KeymineException transmitFailure(KeymineException exception) {
    return catchThrowableOfType(
        KeymineException.class,
        () -> RequestCodec.forType(Ping.class).decodeReply(RequestCodec.encodeFailure(exception)));
  }
}
