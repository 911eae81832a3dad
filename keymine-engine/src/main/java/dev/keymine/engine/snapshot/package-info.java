/**
 * Finds a table's files, groups them into shards and replicas, and reads single rows.
 *
 * <p>{@code SnapshotBuilder} runs on the node that creates the snapshot, and {@code
 * SnapshotOperators} on every worker.
 */
package dev.keymine.engine.snapshot;
