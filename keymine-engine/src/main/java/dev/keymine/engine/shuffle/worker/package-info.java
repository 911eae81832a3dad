/**
 * Reads encoded shards, sends their records to the reducers, and partitions the received records.
 *
 * <p>Runs on every worker, as a sender and as a reducer.
 */
package dev.keymine.engine.shuffle.worker;
