package dev.keymine.engine.validation.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Asks a reducer for the keys of a narrow stream whose records conflict: two records of a key
 * check, or two with different codes. Equal left-hand sides have equal keys, so no conflict proves
 * the item.
 */
public record CheckFingerprints(
    JobTag tag, List<StreamInput> inputs, long[] recordCounts, int maxConflictCount)
    implements Request<CheckFingerprints.Reply> {
  /** The outcome for each stream. */
  public record Reply(List<Conflicts> streams) {}

  /**
   * The outcome for one stream.
   *
   * @param conflictingFingerprints distinct; if {@code overflowed}, only some of them
   * @param distinctFingerprintCount exact unless {@code overflowed}
   */
  public record Conflicts(
      long[] conflictingFingerprints, boolean overflowed, long distinctFingerprintCount) {}
}
