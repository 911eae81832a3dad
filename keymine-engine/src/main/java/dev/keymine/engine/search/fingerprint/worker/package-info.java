/** Finds the fingerprints of a narrow shuffle whose records conflict, on the reducers. */
package dev.keymine.engine.search.fingerprint.worker;
