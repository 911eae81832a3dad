package dev.keymine.server.protocol;

import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Asks for the drivers that the worker process {@code incarnation} must run. Unlike a heartbeat, it
 * is answered only after a majority has confirmed the leader.
 */
public record ConfirmDrivers(String incarnation) implements Request<ConfirmDrivers.Reply> {
  /** Reflects every command that was committed before the request was sent, and is not lost. */
  public record Reply(List<DriverId> assignments) {}
}
