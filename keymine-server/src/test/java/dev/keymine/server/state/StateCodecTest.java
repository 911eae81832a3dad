package dev.keymine.server.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.PartialReason;
import dev.keymine.server.Fixtures;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateCodecTest {
  @ParameterizedTest
  @CsvSource({
    "MAX_LHS, max_lhs",
    "TIMEOUT, timeout",
    "RESULT_TOO_LARGE, result_too_large",
    "OUT_OF_MEMORY, out_of_memory",
    "DISK_FULL, disk_full"
  })
  void storesPartialReasonInLowerCase(PartialReason reason, String storedName) {
    StoredResult result = Fixtures.createResult("job", reason);

    byte[] encoded = StateCodec.encodeValue(result);

    assertThat(new String(encoded, UTF_8)).contains("\"partialReason\":\"" + storedName + "\"");
    assertThat(StateCodec.decodeValue(encoded, StoredResult.class)).isEqualTo(result);
  }
}
