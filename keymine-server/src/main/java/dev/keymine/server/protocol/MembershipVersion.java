package dev.keymine.server.protocol;

/**
 * Identifies a state of a leader's worker directory.
 *
 * @param directoryId random, and different for every term of leadership
 */
public record MembershipVersion(long directoryId, long sequence) {
  public static final MembershipVersion NONE = new MembershipVersion(0, 0);
}
