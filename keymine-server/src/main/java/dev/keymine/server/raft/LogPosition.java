package dev.keymine.server.raft;

import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** The last entry of a log, in the order in which Raft compares logs. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  static final LogPosition EMPTY = new LogPosition(0, -1);

  /** Terms start at 1. Ratis encodes an empty log with term 0 and either index 0 or index -1. */
  static LogPosition of(@Nullable TermIndex entry) {
    return entry == null || entry.getTerm() <= 0
        ? EMPTY
        : new LogPosition(entry.getTerm(), entry.getIndex());
  }

  boolean isBehind(LogPosition other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
