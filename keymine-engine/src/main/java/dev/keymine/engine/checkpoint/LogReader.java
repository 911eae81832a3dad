package dev.keymine.engine.checkpoint;

import dev.keymine.common.KeymineException;
import dev.keymine.common.Version;
import dev.keymine.engine.checkpoint.LogProtocol.Commit;
import dev.keymine.engine.checkpoint.LogProtocol.Entry;
import dev.keymine.engine.checkpoint.LogProtocol.ReadCommit;
import dev.keymine.engine.checkpoint.LogProtocol.ReadEntries;
import dev.keymine.engine.driver.ClusterSession;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Reads the checkpoint that one holder has from an earlier driver. */
public final class LogReader {
  /** Of two commits with equal progress, the later one has more agree sets. */
  private static final Comparator<Commit> COMMIT_ORDER =
      Comparator.comparingLong(Commit::progress)
          .thenComparingLong(Commit::epoch)
          .thenComparingLong(Commit::sequenceNumber);

  private final ClusterSession session;
  private final String holderId;
  private final Commit commit;

  private LogReader(ClusterSession session, String holderId, Commit commit) {
    this.session = session;
    this.holderId = holderId;
    this.commit = commit;
  }

  /**
   * Returns the checkpoints of this build that live workers have, the most advanced first. Asking
   * also fences the earlier drivers.
   */
  public static List<LogReader> listCheckpoints(ClusterSession session) {
    List<LogReader> readers = new ArrayList<>();
    if (session.tag.epoch() > 1) {
      session
          .client
          .queryAllWorkers(new ReadCommit(session.tag))
          .forEach((workerId, reply) -> {
            Commit commit = reply.commit();
            if (commit != null && Version.haveSameSources(commit.version(), Version.CURRENT)) {
              readers.add(new LogReader(session, workerId, commit));
            }
          });
    }
    readers.sort(Comparator.comparing(reader -> reader.commit, COMMIT_ORDER.reversed()));
    return readers;
  }

  public String getHolderId() {
    return holderId;
  }

  /** Passes on the required entries in order, or throws a {@link KeymineException}. */
  public void readRequiredEntries(Consumer<Entry> consumer) {
    readEntries(0, commit.requiredCount(), consumer);
  }

  /** As {@link #readRequiredEntries}. The entries before a failure are valid. */
  public void readOptionalEntries(Consumer<Entry> consumer) {
    readEntries(commit.requiredCount(), commit.entryIds().length, consumer);
  }

  private void readEntries(int startIndex, int endIndex, Consumer<Entry> consumer) {
    for (int index = startIndex; index < endIndex; ) {
      ReadEntries request =
          new ReadEntries(session.tag, Arrays.copyOfRange(commit.entryIds(), index, endIndex));
      List<Entry> entries = session.client.call(holderId, request).entries();
      entries.forEach(consumer);
      index += entries.size();
    }
  }
}
