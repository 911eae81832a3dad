/**
 * The configuration and the values of a replicated store, and the interfaces that its application
 * implements.
 *
 * <p>Runs on coordinators.
 */
package dev.keymine.raft.model;
