package dev.keymine.server.protocol;

import dev.keymine.rpc.BulkRequest;
import dev.keymine.rpc.Request;

/** Reads a part of the result file that {@code driver} is delivering. */
public record ReadResultChunk(DriverId driver, int deliveryIndex, int chunkIndex)
    implements Request<ReadResultChunk.Reply>, BulkRequest {
  /** The bytes of the chunk. */
  public record Reply(byte[] data) {}
}
