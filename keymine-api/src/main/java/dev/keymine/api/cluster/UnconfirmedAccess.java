package dev.keymine.api.cluster;

import java.util.List;

/**
 * What a restore has disabled for one user, or for every user.
 *
 * @param user has the name {@code *} for the grants to every user
 * @param snapshotNames the snapshots of which it is a reader, with the deleted ones that have
 *     results
 */
public record UnconfirmedAccess(User user, List<String> snapshotNames) {}
