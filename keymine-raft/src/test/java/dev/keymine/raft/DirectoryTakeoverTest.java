package dev.keymine.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Version;
import dev.keymine.raft.disk.DurableFiles;
import dev.keymine.raft.disk.StateDirectory;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.testsupport.Conditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member that still runs after another one has locked the path of its directory. */
class DirectoryTakeoverTest {
  @TempDir Path root;

  @Test
  void renamesAndDeletesNoLogFileOfTheNextOwner() throws Exception {
    TestCluster cluster = new TestCluster(root, 1);
    String id = cluster.getMemberIds().getFirst();
    Path path = cluster.getDirectory(id);
    try (StateDirectory nextOwner =
        new StateDirectory(
            new StoreConfig(id, cluster.getMemberIds(), path, 4096, 0, Version.CURRENT))) {
      Set<String> expectedNames;
      try (cluster) {
        cluster.startAll();
        // Fills the segment, so that the next entry closes it.
        cluster.submit(id, "a".repeat(300 << 10));
        replaceWithCopy(path);
        nextOwner.acquireLock();
        expectedNames = DurableFiles.listNames(nextOwner.getLogDirectory());

        var _ =
            CompletableFuture.runAsync(() -> cluster.submit(id, "b"), Thread::startVirtualThread);
        assertThat(cluster.getStore(id).getFailure()).succeedsWithin(Conditions.TIMEOUT);
      }

      assertThat(DurableFiles.listNames(nextOwner.getLogDirectory())).isEqualTo(expectedNames);
      assertThat(nextOwner.getLogDirectory().resolveSibling("in_use.lock")).exists();
    }
  }

  /** The copy keeps symbolic links. */
  private void replaceWithCopy(Path path) throws IOException, InterruptedException {
    Path copy = root.resolve("copy");
    assertThat(new ProcessBuilder("cp", "-a", path.toString(), copy.toString()).start().waitFor())
        .isZero();
    Files.move(path, root.resolve("replaced"));
    Files.move(copy, path);
  }
}
