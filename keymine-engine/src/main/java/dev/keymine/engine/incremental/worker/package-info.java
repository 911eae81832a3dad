/**
 * Stores baselines, replicates the new rows, and compares a worker's own rows with them in place.
 */
package dev.keymine.engine.incremental.worker;
