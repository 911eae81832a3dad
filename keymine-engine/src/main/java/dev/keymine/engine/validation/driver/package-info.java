/**
 * Schedules fingerprint checks in waves, and adds up what the workers report. Runs on the driver.
 */
package dev.keymine.engine.validation.driver;
