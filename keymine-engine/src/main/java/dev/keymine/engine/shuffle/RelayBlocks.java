package dev.keymine.engine.shuffle;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.transport.Request;
import dev.keymine.engine.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Makes a relay send {@code blocks[i]} to {@code reducerIds[i]}. The relay keeps no state, and
 * reports success only after every reducer has acknowledged its block.
 */
public record RelayBlocks(JobTag tag, List<String> reducerIds, List<PushBlock> blocks)
    implements Request<RelayBlocks.Reply> {
  /** {@code failedReducerId} did not answer the relay; it is null if all blocks have arrived. */
  public record Reply(@Nullable String failedReducerId) {}

  Reply forwardBlocks(Transport transport) {
    List<Future<Acknowledgement>> replies = new ArrayList<>();
    for (int i = 0; i < blocks.size(); i++) {
      replies.add(transport.send(reducerIds.get(i), blocks.get(i)));
    }
    for (int i = 0; i < replies.size(); i++) {
      try {
        Futures.await(replies.get(i));
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        return new Reply(reducerIds.get(i));
      }
    }
    return new Reply(null);
  }
}
