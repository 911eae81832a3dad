package dev.keymine.engine.encoding;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.EncodingProtocol.OwnerReply;
import dev.keymine.engine.encoding.EncodingProtocol.OwnerRequest;
import dev.keymine.engine.encoding.EncodingProtocol.RelayToOwner;
import dev.keymine.engine.transport.RelayGrid;
import dev.keymine.engine.transport.Transport;
import dev.keymine.engine.worker.EngineConfig;
import dev.keymine.engine.worker.WorkerContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;

/** Sends one worker's requests to the dictionary owners of a run, directly or through relays. */
final class OwnerRouter {
  /** All senders may call one owner at once. Their requests then wait in the relays' heaps. */
  private static final int MAX_FORWARDED_REQUESTS_PER_OWNER = 2;

  private final Transport transport;
  private final OpenRun run;
  private final RelayRouter relays;

  /** By owner. It is the owner itself without a grid, and once the grid's route has failed. */
  private final List<String> firstHopIds;

  private final Map<Integer, Semaphore> permitsByOwner = new ConcurrentHashMap<>();

  OwnerRouter(WorkerContext context, OpenRun run) {
    this.run = run;
    transport = context.transport();
    relays = new RelayRouter(context, run.tag(), run.relayIds());
    firstHopIds = new CopyOnWriteArrayList<>(run.ownerIds());
    EngineConfig config = context.config();
    if (config.routing().usesRelays(run.workerCount(), config.memoryBytes())) {
      RelayGrid grid = new RelayGrid(run.ownerIds());
      List<String> relayIds = grid.listRelayIds(config.workerId());
      firstHopIds.replaceAll(ownerId -> relayIds.get(grid.getColumnIndex(ownerId)));
    }
  }

  /** Calls an owner, or throws {@code UNAVAILABLE} if no route leads to it. */
  OwnerReply callOwner(int ownerIndex, OwnerRequest request) {
    String ownerId = run.ownerIds().get(ownerIndex);
    String firstHopId = firstHopIds.get(ownerIndex);
    if (!firstHopId.equals(ownerId)) {
      try {
        return transport.call(firstHopId, new RelayToOwner(run.tag(), ownerIndex, request));
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        firstHopIds.set(ownerIndex, ownerId);
      }
    }
    return relays.callOnAnyRoute(ownerId, request);
  }

  OwnerReply forwardRequest(RelayToOwner relayed) {
    return Futures.callWithPermits(
        permitsByOwner.computeIfAbsent(
            relayed.ownerIndex(), _ -> new Semaphore(MAX_FORWARDED_REQUESTS_PER_OWNER, true)),
        1,
        () -> transport.call(run.ownerIds().get(relayed.ownerIndex()), relayed.request()));
  }
}
