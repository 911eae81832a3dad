/**
 * The connection of a worker to the Raft leader: heartbeats, the membership list and the hosting of
 * drivers.
 *
 * <p>Runs on workers.
 */
package dev.keymine.server.worker;
