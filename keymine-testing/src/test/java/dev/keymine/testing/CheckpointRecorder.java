package dev.keymine.testing;

import dev.keymine.engine.checkpoint.LogProtocol.Append;
import dev.keymine.engine.checkpoint.LogProtocol.Commit;
import dev.keymine.engine.checkpoint.LogProtocol.Entry;
import dev.keymine.testing.FaultyNetwork.Message;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Stands in for all holders of one job's log, and keeps each checkpoint. It is faster than a disk,
 * so the driver skips few.
 */
final class CheckpointRecorder implements FaultyNetwork.Interceptor {
  private final FaultyNetwork network;
  private final String jobId;
  private final Map<Long, Entry> entriesById = new HashMap<>();
  private final SortedMap<Long, SavedCheckpoint> checkpointsBySequenceNumber = new TreeMap<>();

  private CheckpointRecorder(FaultyNetwork network, String jobId) {
    this.network = network;
    this.jobId = jobId;
  }

  static CheckpointRecorder startRecording(FaultyCluster cluster, String jobId) {
    CheckpointRecorder recorder = new CheckpointRecorder(cluster.network, jobId);
    cluster.network.setInterceptor(recorder);
    return recorder;
  }

  /** Returns the checkpoints so far, oldest first. */
  synchronized List<SavedCheckpoint> listCheckpoints() {
    return List.copyOf(checkpointsBySequenceNumber.values());
  }

  @Override
  public Object interceptMessage(Message message) {
    return message.request() instanceof Append append && append.tag().jobId().equals(jobId)
        ? recordAppend(append)
        : network.deliverMessage(message);
  }

  private synchronized Append.Reply recordAppend(Append request) {
    request.entries().forEach(entry -> entriesById.put(entry.entryId(), entry));
    Commit commit = request.commit();
    long[] ids = commit.entryIds();
    int[] missingIndexes =
        IntStream.range(0, ids.length).filter(i -> !entriesById.containsKey(ids[i])).toArray();
    if (missingIndexes.length == 0) {
      checkpointsBySequenceNumber.put(
          commit.sequenceNumber(),
          new SavedCheckpoint(commit, Arrays.stream(ids).mapToObj(entriesById::get).toList()));
    }
    return new Append.Reply(missingIndexes, /* isFull= */ false);
  }
}
