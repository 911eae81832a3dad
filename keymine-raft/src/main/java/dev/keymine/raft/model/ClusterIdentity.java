package dev.keymine.raft.model;

import java.util.Set;
import java.util.UUID;

/**
 * Distinguishes clusters with equal member ids, such as those before and after a restore or a
 * forced rejoin. Terms and log indexes are comparable only within one cluster.
 *
 * @param id random. After a forced rejoin, a plus sign and the random part of the previous id
 *     follow
 * @param initialDirectoryIds the {@link DirectoryIdentity#directoryId} of each directory that the
 *     cluster started on. Every other directory is a replacement
 */
public record ClusterIdentity(String id, Set<String> initialDirectoryIds) {
  private static final String SEPARATOR = "+";

  /** Returns the identity under which {@code directoryIds} continue after a forced rejoin. */
  public ClusterIdentity createSuccessor(Set<String> directoryIds) {
    return new ClusterIdentity(UUID.randomUUID() + SEPARATOR + getRandomPart(), directoryIds);
  }

  public boolean isSuccessorOf(ClusterIdentity other) {
    return id.endsWith(SEPARATOR + other.getRandomPart());
  }

  /** Returns whether a forced rejoin created this identity. */
  public boolean hasPredecessor() {
    return id.contains(SEPARATOR);
  }

  private String getRandomPart() {
    return hasPredecessor() ? id.substring(0, id.indexOf(SEPARATOR)) : id;
  }
}
