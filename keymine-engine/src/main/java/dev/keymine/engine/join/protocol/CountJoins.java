package dev.keymine.engine.join.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Makes a reducer join key {@code 2 * i} with key {@code 2 * i + 1}, for every {@code i}. */
public record CountJoins(JobTag tag, ReceivedValues values) implements Request<CountJoins.Reply> {
  /** The counts of each join. */
  public record Reply(List<JoinCounts> joins) {
    public static Reply createEmpty(int joinCount) {
      return new Reply(Collections.nCopies(joinCount, JoinCounts.EMPTY));
    }

    public Reply merge(Reply other) {
      return new Reply(
          IntStream.range(0, joins.size())
              .mapToObj(i -> joins.get(i).merge(other.joins.get(i)))
              .toList());
    }
  }
}
