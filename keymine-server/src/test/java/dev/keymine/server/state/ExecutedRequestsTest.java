package dev.keymine.server.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import org.junit.jupiter.api.Test;

class ExecutedRequestsTest {
  @Test
  void keepsTheLatestKeysInOrderAcrossAStateSnapshot() {
    ClusterState original = new ClusterState(() -> {});
    for (int i = ExecutedRequests.MAX_STORED_COUNT; i > 0; i--) {
      setSizeOnce(original, "key-" + i, i);
    }
    ByteArrayOutputStream image = new ByteArrayOutputStream();
    original.writeSnapshot(image);
    ClusterState loaded = new ClusterState(() -> {});
    loaded.readSnapshot(new ByteArrayInputStream(image.toByteArray()));

    setSizeOnce(loaded, "new", 7);
    setSizeOnce(loaded, "key-2", 2);

    assertThat(loaded.getDeclaredWorkerCount()).isEqualTo(7);
    assertThat(loaded.findReply("key-" + ExecutedRequests.MAX_STORED_COUNT)).isNull();
    assertThat(loaded.findReply("key-" + (ExecutedRequests.MAX_STORED_COUNT - 1))).isNotNull();
  }

  private static void setSizeOnce(ClusterState state, String key, int size) {
    state.applyCommand(
        StateCodec.encodeCommand(new Command.ExecuteOnce(key, new Command.SetClusterSize(size))));
  }
}
