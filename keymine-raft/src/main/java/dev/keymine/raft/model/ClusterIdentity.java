package dev.keymine.raft.model;

import java.util.Set;

/**
 * Distinguishes clusters with equal member ids, such as those before and after a restore. Terms and
 * log indexes are comparable only within one cluster.
 *
 * @param id random
 * @param initialDirectoryIds the {@link DirectoryIdentity#directoryId} of each directory that the
 *     cluster started on. Every other directory is a replacement
 */
public record ClusterIdentity(String id, Set<String> initialDirectoryIds) {}
