/** The requests that sort, fetch and compare the fingerprints of a narrow shuffle. */
package dev.keymine.engine.search.fingerprint.protocol;
