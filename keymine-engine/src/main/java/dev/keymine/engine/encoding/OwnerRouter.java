package dev.keymine.engine.encoding;

import dev.keymine.common.Futures;
import dev.keymine.engine.encoding.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.EncodingProtocol.OwnerRequest;
import dev.keymine.engine.encoding.EncodingProtocol.PackedLongs;
import dev.keymine.engine.encoding.EncodingProtocol.RelayToOwner;
import dev.keymine.engine.transport.RelayGrid;
import dev.keymine.engine.transport.Transport;
import dev.keymine.engine.worker.EngineConfig;
import dev.keymine.engine.worker.WorkerContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Sends one worker's requests to the dictionary owners of a run, directly or through relays. */
final class OwnerRouter {
  /** All senders may call one owner at once. Their requests then wait in the relays' heaps. */
  private static final int MAX_FORWARDED_REQUESTS_PER_OWNER = 2;

  private final Transport transport;
  private final OpenRun run;
  private final List<String> firstHopIds;
  private final Map<Integer, Semaphore> permitsByOwner = new ConcurrentHashMap<>();

  OwnerRouter(WorkerContext context, OpenRun run) {
    this.run = run;
    transport = context.transport();
    EngineConfig config = context.config();
    if (config.routing().usesRelays(run.workerCount(), config.memoryBytes())) {
      RelayGrid grid = new RelayGrid(run.ownerIds());
      List<String> relayIds = grid.listRelayIds(config.workerId());
      firstHopIds =
          run.ownerIds().stream().map(id -> relayIds.get(grid.getColumnIndex(id))).toList();
    } else {
      firstHopIds = run.ownerIds();
    }
  }

  PackedLongs callOwner(int ownerIndex, OwnerRequest request) {
    String firstHopId = firstHopIds.get(ownerIndex);
    return transport.call(
        firstHopId,
        firstHopId.equals(run.ownerIds().get(ownerIndex))
            ? request
            : new RelayToOwner(run.tag(), ownerIndex, request));
  }

  PackedLongs forwardRequest(RelayToOwner relayed) {
    return Futures.callWithPermits(
        permitsByOwner.computeIfAbsent(
            relayed.ownerIndex(), _ -> new Semaphore(MAX_FORWARDED_REQUESTS_PER_OWNER, true)),
        1,
        () -> transport.call(run.ownerIds().get(relayed.ownerIndex()), relayed.request()));
  }
}
