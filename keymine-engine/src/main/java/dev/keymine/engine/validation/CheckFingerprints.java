package dev.keymine.engine.validation;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.StreamInput;
import dev.keymine.engine.transport.Request;
import java.util.List;

/**
 * Asks a reducer for the keys of a narrow stream whose records conflict: two records of a key
 * check, or two with different codes. Equal left-hand sides have equal keys, so no conflict proves
 * the item.
 */
public record CheckFingerprints(
    JobTag tag, List<StreamInput> inputs, long[] recordCounts, int suspectLimit)
    implements Request<CheckFingerprints.Reply> {
  /** The outcome for each stream. */
  public record Reply(List<Conflicts> streams) {}

  /**
   * The outcome for one stream.
   *
   * @param suspectKeys distinct; if {@code overflowed}, only some of them
   * @param distinctKeyCount exact unless {@code overflowed}
   */
  public record Conflicts(long[] suspectKeys, boolean overflowed, long distinctKeyCount) {}
}
