package dev.keymine.storage.spi;

/** One copy of a shard: a file at {@code path}, relative to the data root of {@code workerId}. */
public record ShardLocation(String workerId, String path) {}
