package dev.keymine.server.protocol;

import java.util.List;

/**
 * The latest committed change that a leader has told a worker. Its component names are the format
 * of the worker's watermark file.
 *
 * @param epoch the cluster's id, which is new after each restore and forced rejoin
 * @param termId random for each leadership. Raft's own terms repeat after a rollback
 * @param commandCount the number of the command
 * @param earlierEpochs those that are known to have ended before {@code epoch} began
 */
public record Watermark(
    String epoch, String termId, long commandCount, List<String> earlierEpochs) {}
