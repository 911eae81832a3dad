/**
 * Finds the pairs of rows that violate a list of candidates.
 *
 * <p>Runs on the reducers and the shard holders.
 */
package dev.keymine.engine.search.level.worker;
