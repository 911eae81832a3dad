/**
 * What every kind of job needs on its driver: its context, retries, stages, leases, phases and the
 * encoded table. A new kind of job implements {@link dev.keymine.engine.driver.JobKind}.
 *
 * <p>Runs on the driver.
 */
package dev.keymine.engine.driver;
