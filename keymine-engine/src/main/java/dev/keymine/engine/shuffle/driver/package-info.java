/**
 * Plans a shuffle from a sample, divides it into waves, accounts for every row, and races
 * stragglers. {@link dev.keymine.engine.shuffle.driver.Shuffler} is the entry point.
 *
 * <p>Runs on the driver.
 */
package dev.keymine.engine.shuffle.driver;
