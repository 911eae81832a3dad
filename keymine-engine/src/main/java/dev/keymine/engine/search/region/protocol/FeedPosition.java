package dev.keymine.engine.search.region.protocol;

import java.util.List;

/**
 * What a reducer must have of a <em>feed</em>, and what the driver has of the reducer's reports. A
 * feed is an append-only list of segments: the agree sets that the cover had for a region, and then
 * those that it has received since.
 *
 * @param sourceIds the workers from which to read missing segments, in this order: the reducer's
 *     ancestors in a tree, whose root is the driver's worker
 * @param sessionId the {@link SetReports#sessionId} of which the driver has {@code reportCount}
 *     reports
 */
public record FeedPosition(
    long feedId, int segmentCount, List<String> sourceIds, long sessionId, int reportCount) {}
