/**
 * The liveness and the load of workers, derived from heartbeats and not replicated.
 *
 * <p>Runs on the Raft leader.
 */
package dev.keymine.server.membership;
