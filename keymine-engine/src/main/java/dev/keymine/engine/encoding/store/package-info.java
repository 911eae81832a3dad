/**
 * Blocks in memory and in the cache directory, and the encoded shards that they hold.
 *
 * <p>Runs on every worker.
 */
package dev.keymine.engine.encoding.store;
