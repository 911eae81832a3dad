/**
 * The records that users send and receive: jobs and their options, snapshots, users and nodes.
 *
 * <p>Used in every process. Some are part of the Raft log, whose format is their component names.
 */
package dev.keymine.api;
