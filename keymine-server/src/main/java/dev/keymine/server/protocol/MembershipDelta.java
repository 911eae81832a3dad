package dev.keymine.server.protocol;

import dev.keymine.engine.job.WorkerCapacity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The workers whose process, address, liveness or draining flag changed between two membership
 * versions.
 *
 * @param memberIds all workers of the directory, whether or not their liveness is known; null if
 *     the earlier version is of the same directory
 */
public record MembershipDelta(
    MembershipVersion version, List<Entry> entries, @Nullable List<String> memberIds) {
  /** The latest state of one worker. */
  public record Entry(
      WorkerCapacity capacity, String incarnation, String host, int port, boolean alive) {}
}
