/**
 * The records that users send and receive: jobs, their options and their rules.
 *
 * <p>Used in every process. Some are part of the Raft log, whose format is their component names.
 */
package dev.keymine.api;
