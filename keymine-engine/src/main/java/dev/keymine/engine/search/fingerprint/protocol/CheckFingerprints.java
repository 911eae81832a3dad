package dev.keymine.engine.search.fingerprint.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Makes a reducer fetch some partitions from all senders, and report the conflicts between senders.
 * The reducer keeps no state, so any worker can repeat the request. A failure names the sender that
 * did not answer, if any.
 *
 * @param relayIds the workers of the relay grid, or none to fetch directly
 * @param conflictLimit the most conflicting keys to report for one slice
 */
public record CheckFingerprints(
    JobTag tag,
    long waveId,
    List<Sender> senders,
    List<Slice> slices,
    List<String> relayIds,
    int conflictLimit)
    implements Request<CheckFingerprints.Reply> {
  /** The records of one {@link SortFingerprints.Receipt}. */
  public record Sender(String workerId, long attemptId) {}

  /** Some partitions of the wave's plan {@code planIndex}. */
  public record Slice(int planIndex, FingerprintPlan plan) {}

  /**
   * The outcome of each slice.
   *
   * @param transferredBytes the size of all lists and records that were requested or fetched
   */
  public record Reply(List<FingerprintOutcome> outcomes, long transferredBytes) {}
}
