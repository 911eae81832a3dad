package dev.keymine.engine.encoding;

/**
 * The codes of one column of a shard.
 *
 * @param blocks by chunk
 */
record StoredColumn(EncodedColumn column, BlockStore store, BlockStore.Block[] blocks) {}
