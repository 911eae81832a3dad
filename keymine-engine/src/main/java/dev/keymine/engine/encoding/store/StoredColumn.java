package dev.keymine.engine.encoding.store;

import dev.keymine.engine.encoding.EncodedColumn;

/**
 * The codes of one column of a shard.
 *
 * @param blocks by chunk
 */
public record StoredColumn(EncodedColumn column, BlockStore store, BlockStore.Block[] blocks) {}
