package dev.keymine.storage.spi;

import java.util.List;

/**
 * One shard of a snapshot. All its locations held the same bytes when the snapshot was created.
 *
 * @param id the name that users see; unique within the snapshot
 */
public record Shard(
    String id, List<ShardLocation> locations, long sizeBytes, String checksum, long rowCount) {}
