/**
 * Saves a job's baseline, and decides which rows are new and what of an earlier one is still true.
 * Runs on the driver.
 */
package dev.keymine.engine.incremental.driver;
