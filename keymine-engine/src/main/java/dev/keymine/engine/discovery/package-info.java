/**
 * The search for all minimal keys and functional dependencies. It enumerates candidates, and
 * validates them by shuffling fingerprints (a narrow shuffle) or full rows (a wide shuffle).
 *
 * <p>Runs on the driver, except for {@code CheckpointStore}, which runs on every worker.
 */
package dev.keymine.engine.discovery;
