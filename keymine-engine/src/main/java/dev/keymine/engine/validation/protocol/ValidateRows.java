package dev.keymine.engine.validation.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.shuffle.protocol.StreamInput;
import dev.keymine.engine.shuffle.protocol.Witnesses;
import dev.keymine.lattice.Anomaly;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ColumnWeights;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.rpc.Request;
import org.jspecify.annotations.Nullable;

/**
 * Asks a reducer for the agree sets of the row pairs of a wide stream that refute some candidate.
 * Reducers keep no search state, so a repeated request cannot lose a witness.
 *
 * @param task null if {@link StoreTask} has delivered it as {@code taskId}
 * @param finished by partition, whether to skip it; its length is the partition count
 */
public record ValidateRows(
    JobTag tag,
    @Nullable Task task,
    int laneIndex,
    long taskId,
    StreamInput input,
    long recordCount,
    boolean[] finished)
    implements Request<ValidateRows.Reply> {
  /** A reducer's memory for a candidate, its trie nodes and its share of the witnesses. */
  public static final int BYTES_PER_CANDIDATE_WORD = 256;

  /** The widest column in which an anomaly may differ: its signatures are its codes. */
  public static final int MAX_ANOMALY_CODE_BITS = Byte.SIZE;

  /**
   * The part that all reducers share.
   *
   * @param route the columns of the stream's key; every candidate's LHS starts with them
   * @param sentColumns the bits of the fields of the records, in the same order
   * @param equalColumns the columns that the route determines; other unsent columns always differ
   * @param anomalies heaviest first
   * @param coverRhs the right-hand sides for which the driver keeps agree sets
   * @param witnessBudget the number of distinct agree sets at which a reducer stops
   * @param digestColumnIndexes the sent table columns that the digests of witnesses cover, or null
   *     for no digests
   */
  public record Task(
      StreamInput input,
      ColumnSet route,
      ColumnSet sentColumns,
      ColumnSet equalColumns,
      ColumnWeights weights,
      Anomaly[] anomalies,
      ItemBlock candidates,
      ColumnSet coverRhs,
      int witnessBudget,
      ValidationLimits limits,
      int @Nullable [] digestColumnIndexes) {}

  /**
   * What the reducer found. A partition is finished once {@code agreeSets} refute all that its
   * violating pairs refute; that decides every superset of the candidates on it.
   */
  public record Reply(long[][] agreeSets, boolean[] finished, Witnesses witnesses) {}
}
