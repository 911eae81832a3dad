/**
 * Validates full rows with self-joins on a few join keys. Candidates that the joins would serve
 * badly go to the trie.
 *
 * <p>Runs on the reducers.
 */
package dev.keymine.engine.validation.join;
