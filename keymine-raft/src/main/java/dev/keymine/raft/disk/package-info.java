/**
 * The directory of one member, and the file operations that survive a power loss.
 *
 * <p>Runs on coordinators.
 */
package dev.keymine.raft.disk;
