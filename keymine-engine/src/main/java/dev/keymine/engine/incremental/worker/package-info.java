/**
 * Stores baselines, matches the rows of changed shards, and flags and filters rows. Runs on
 * workers.
 */
package dev.keymine.engine.incremental.worker;
