/**
 * Searches the low levels of the lattice from an explicit list of their candidates.
 *
 * <p>Runs on the driver.
 */
package dev.keymine.engine.search.level.driver;
