/**
 * The requests that make a reducer validate or count the records of a wave.
 *
 * <p>Used on the driver and on the reducers.
 */
package dev.keymine.engine.validation.protocol;
