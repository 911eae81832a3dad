/**
 * Starts, preempts and expires the drivers of jobs, and stores their results.
 *
 * <p>Runs on the Raft leader.
 */
package dev.keymine.server.scheduler;
