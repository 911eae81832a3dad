/**
 * Jobs that check a given key or dependency on all rows, and report its violations.
 *
 * <p>Runs on the driver.
 */
package dev.keymine.engine.rule.driver;
