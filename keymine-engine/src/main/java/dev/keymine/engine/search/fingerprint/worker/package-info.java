/**
 * Finds the fingerprints of a narrow shuffle whose records conflict.
 *
 * <p>Runs on the reducers.
 */
package dev.keymine.engine.search.fingerprint.worker;
