/**
 * The messages of an encoding run, and the plans that they carry.
 *
 * <p>Used on the driver, on the run's controller and on the other workers.
 */
package dev.keymine.engine.encoding.protocol;
