/**
 * Validates full rows against the prefix trie of the candidates, by refining groups or scanning
 * their pairs. It also schedules the tasks of a round.
 *
 * <p>Runs on the reducers.
 */
package dev.keymine.engine.validation.trie;
