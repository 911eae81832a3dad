/**
 * Plans a shuffle from a sample, accounts for every row, hands its tasks to the reducers, and races
 * stragglers. {@link dev.keymine.engine.shuffle.driver.Shuffler} is the entry point.
 *
 * <p>Runs on the driver.
 */
package dev.keymine.engine.shuffle.driver;
