/**
 * Packs the records of encoded shards, serves their slices, and pulls and partitions the records of
 * a task.
 *
 * <p>Runs on every worker, as a holder and as a reducer.
 */
package dev.keymine.engine.shuffle.worker;
