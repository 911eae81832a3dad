/**
 * A replicated state machine with replicated files. {@code ReplicatedStore} is the entry point.
 *
 * <p>Runs on coordinators.
 */
package dev.keymine.raft;
