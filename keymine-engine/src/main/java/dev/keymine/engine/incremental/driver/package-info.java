/**
 * Saves a job's baseline, decides what of an earlier one is still true, and directs the checks of
 * new rows.
 */
package dev.keymine.engine.incremental.driver;
