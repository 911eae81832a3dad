/**
 * Handles the driver's validation requests, and runs each round within a memory budget. The
 * subpackages hold the algorithms.
 *
 * <p>Runs on the reducers.
 */
package dev.keymine.engine.validation;
