package dev.keymine.server.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.keymine.raft.model.UnreadableCommandException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadableCommandTest {
  private final ClusterState state = new ClusterState(() -> {});

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\1{\"@type\": \"SetClusterSize\", \"workerCount\": 1, \"laterField\": 2}",
        "\1{\"@type\": \"LaterCommand\"}",
        "\77{\"@type\": \"SetClusterSize\", \"workerCount\": 1}"
      })
  void stopsAtCommandOfLaterRelease(String entry) {
    assertThatThrownBy(() -> state.applyCommand(entry.getBytes(UTF_8)))
        .isInstanceOf(UnreadableCommandException.class);
  }

  /** The release that wrote such an entry refused it on every coordinator, and continued. */
  @Test
  void refusesCommandBeyondTheLimitsOfTheParser() {
    String name = "x".repeat(StreamReadConstraints.DEFAULT_MAX_STRING_LEN + 1);
    byte[] entry = StateCodec.encodeValue(new Command.RevokeUser(name));
    assertThatThrownBy(() -> state.applyCommand(entry))
        .isNotInstanceOf(UnreadableCommandException.class)
        .hasRootCauseInstanceOf(StreamConstraintsException.class);
  }
}
