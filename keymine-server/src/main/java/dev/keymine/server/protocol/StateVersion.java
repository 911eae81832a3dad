package dev.keymine.server.protocol;

/**
 * Identifies the state from which a leader has derived its assignments.
 *
 * @param commandCount orders the states of one term. It decreases if a forced rejoin loses commands
 */
public record StateVersion(String clusterId, long term, long commandCount) {
  /** The states of two clusters have no order, so neither precedes the other. */
  public boolean precedes(StateVersion other) {
    return clusterId.equals(other.clusterId)
        && (term != other.term ? term < other.term : commandCount < other.commandCount);
  }
}
