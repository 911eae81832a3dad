package dev.keymine.engine.search.fingerprint.worker;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.fingerprint.protocol.CheckFingerprints;
import dev.keymine.engine.search.fingerprint.protocol.FetchFingerprints;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.rpc.RelayRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Fetches partitions from all senders, for one {@link CheckFingerprints}. Thread-safe. */
final class FingerprintFetcher {
  /** Enough to fill the network, and few enough that replies do not arrive all at once. */
  private static final int MAX_CONCURRENT_FETCH_COUNT = 32;

  private final CheckFingerprints request;
  private final RelayRouter router;
  private final AtomicLong transferredBytes = new AtomicLong();

  FingerprintFetcher(WorkerContext context, CheckFingerprints request) {
    this.request = request;
    router =
        new RelayRouter(
            context.transport(),
            context.config().workerId(),
            List.of(),
            (senderId, fetch, _) ->
                new FetchFingerprints.Relayed(request.tag(), senderId, (FetchFingerprints) fetch));
    if (!request.relayIds().isEmpty()) {
      router.routeThroughGrid(request.relayIds());
    }
  }

  /**
   * Returns the prefixes of {@code slice} or, if there are {@code selections}, the selected tails.
   * Both lists are indexed by partition and then by sender.
   */
  List<List<ByteSlice>> fetchSlice(
      CheckFingerprints.Slice slice, List<List<ByteSlice>> selections, MemoryAccount memory) {
    int senderCount = request.senders().size();
    ByteSlice[][] fetched = new ByteSlice[slice.plan().getPartitionCount()][senderCount];
    List<Integer> senderIndexes = new ArrayList<>();
    for (int sender = 0; sender < senderCount; sender++) {
      senderIndexes.add(sender);
    }
    // A random first sender keeps the reducers from converging on one.
    Collections.rotate(senderIndexes, ThreadLocalRandom.current().nextInt(senderCount));
    Futures.runForEach(
        senderIndexes,
        MAX_CONCURRENT_FETCH_COUNT,
        sender -> {
          List<ByteSlice> selected = new ArrayList<>();
          selections.forEach(lists -> selected.add(lists.get(sender)));
          long requestBytes = sumBytes(selected);
          List<ByteSlice> partitions =
              requestBytes == 0 && !selections.isEmpty()
                  ? selected
                  : callSender(request.senders().get(sender), slice, selected);
          memory.reserve(requestBytes + sumBytes(partitions));
          transferredBytes.addAndGet(requestBytes + sumBytes(partitions));
          for (int i = 0; i < fetched.length; i++) {
            fetched[i][sender] = partitions.get(i);
          }
        });
    List<List<ByteSlice>> lists = new ArrayList<>();
    for (ByteSlice[] partition : fetched) {
      lists.add(Arrays.asList(partition));
    }
    return lists;
  }

  long getTransferredBytes() {
    return transferredBytes.get();
  }

  private List<ByteSlice> callSender(
      CheckFingerprints.Sender sender, CheckFingerprints.Slice slice, List<ByteSlice> selections) {
    FetchFingerprints fetch =
        new FetchFingerprints(
            request.tag(),
            request.waveId(),
            sender.attemptId(),
            slice.planIndex(),
            slice.plan().startPartition(),
            slice.plan().endPartition(),
            selections);
    try {
      FetchFingerprints.Reply reply =
          request.relayIds().isEmpty()
              ? router.call(sender.workerId(), fetch)
              : router.callOnAnyRoute(sender.workerId(), fetch);
      return reply.partitions();
    } catch (KeymineException e) {
      throw e.attributeToPeer(sender.workerId());
    }
  }

  private static long sumBytes(List<ByteSlice> slices) {
    long bytes = 0;
    for (ByteSlice slice : slices) {
      bytes += slice.length();
    }
    return bytes;
  }
}
