/**
 * Finds maximal witnesses among a worker's own rows, without a shuffle.
 *
 * <p>Runs on the shard holders.
 */
package dev.keymine.engine.search.witness.worker;
