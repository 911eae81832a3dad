/**
 * The operations of the API, on the replicated state and the components of the current Raft term.
 *
 * <p>Runs on coordinators; followers redirect to the leader.
 */
package dev.keymine.server.service;
