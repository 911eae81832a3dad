/**
 * The requests between workers and the Raft leader: heartbeats, membership, job specifications and
 * results.
 *
 * <p>Used on coordinators and workers.
 */
package dev.keymine.server.protocol;
