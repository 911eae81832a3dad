/**
 * Finds the pairs of rows that violate a list of candidates.
 *
 * <p>Runs on the reducers.
 */
package dev.keymine.engine.validation.band;
