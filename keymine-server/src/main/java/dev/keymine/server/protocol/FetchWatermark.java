package dev.keymine.server.protocol;

import dev.keymine.rpc.Request;
import dev.keymine.rpc.security.CoordinatorOnly;
import org.jspecify.annotations.Nullable;

/** A new leader's request to a worker, which saves the wait for its next heartbeat. */
public record FetchWatermark() implements Request<FetchWatermark.Reply>, CoordinatorOnly {
  /** {@code watermark} is null if the worker has none. */
  public record Reply(@Nullable Watermark watermark) {}
}
