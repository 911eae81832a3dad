package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Version;
import dev.keymine.engine.checkpoint.LogProtocol.Append;
import dev.keymine.engine.checkpoint.LogProtocol.Commit;
import dev.keymine.engine.checkpoint.LogProtocol.Entry;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.search.Checkpoint;
import dev.keymine.engine.search.CheckpointEntry;
import dev.keymine.testing.FaultyNetwork.Message;
import java.util.List;
import java.util.stream.IntStream;

/** A commit with its entries, which a test can store for any job. */
record SavedCheckpoint(Commit commit, List<Entry> entries) {
  static SavedCheckpoint ofEntries(CheckpointEntry... contents) {
    List<Entry> entries =
        IntStream.range(0, contents.length)
            .mapToObj(i -> new Entry(i + 1, contents[i].encodeEntry()))
            .toList();
    long[] entryIds = entries.stream().mapToLong(Entry::entryId).toArray();
    return new SavedCheckpoint(
        new Commit(Version.CURRENT, 1, 0, 0, entryIds, entryIds.length), entries);
  }

  Checkpoint decodeCheckpoint() {
    return Checkpoint.fromEntries(
        entries.stream().map(entry -> CheckpointEntry.decodeEntry(entry.content())).toList());
  }

  int countOutputRegions() {
    return entries.size() - commit.requiredCount();
  }

  /** Appends the checkpoint to the log that {@code workerId} has of the job of {@code tag}. */
  void storeOnWorker(FaultyCluster cluster, String workerId, JobTag tag) {
    Object reply =
        cluster.network.deliverMessage(
            new Message(workerId, workerId, new Append(tag, entries, commit)));
    assertThat(((Append.Reply) reply).missingIndexes()).isEmpty();
  }
}
