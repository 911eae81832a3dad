/**
 * The messages between members, and the guard that keeps a restarted member from voting until it
 * has caught up.
 *
 * <p>Runs on coordinators.
 */
package dev.keymine.raft.peer;
