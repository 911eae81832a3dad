/**
 * Converts what earlier releases stored to the current state. Each migration commits its result,
 * and so runs once.
 *
 * <p>Runs on the leader: at the start of its term and after a restore, or before the first job on a
 * snapshot.
 */
package dev.keymine.server.state.migration;
