/**
 * Joins, orphans, and the search for foreign keys.
 *
 * <p>Runs on the driver.
 */
package dev.keymine.engine.join.driver;
