package dev.keymine.raft.disk;

import java.io.IOException;
import java.nio.file.Path;

/** {@link DurableFiles#sync}, or a test's replacement that fails. */
public interface PathSyncer {
  void syncPath(Path path) throws IOException;
}
