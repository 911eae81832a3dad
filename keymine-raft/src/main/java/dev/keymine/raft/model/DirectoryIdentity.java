package dev.keymine.raft.model;

import org.jspecify.annotations.Nullable;

/**
 * Identifies a state directory, and the cluster that its log belongs to.
 *
 * @param directoryId random, and new whenever a member starts on a directory that has none
 * @param cluster null until the directory first takes part in Raft, and in format version 1
 */
public record DirectoryIdentity(String directoryId, @Nullable ClusterIdentity cluster) {}
