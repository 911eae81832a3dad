package dev.keymine.server.protocol;

import dev.keymine.rpc.Request;
import org.jspecify.annotations.Nullable;

/**
 * Tells the leader that a worker process is about to exit. The worker repeats it until it exits, so
 * a new leader learns of it too.
 */
public record AnnounceDeparture(WorkerRegistration registration)
    implements Request<AnnounceDeparture.Reply> {
  /** {@code waitReason} names what still needs the worker, or is null once it may exit. */
  public record Reply(@Nullable String waitReason) {}
}
