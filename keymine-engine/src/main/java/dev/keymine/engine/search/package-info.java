/**
 * The search for all minimal keys and functional dependencies. It completes the negative cover, by
 * checks of single items or by a search of regions, and then has the result enumerated.
 *
 * <p>Runs on the driver.
 */
package dev.keymine.engine.search;
