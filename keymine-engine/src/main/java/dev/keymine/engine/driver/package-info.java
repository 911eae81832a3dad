/**
 * What every kind of job needs on its driver: the usable workers, calls to them, retries, leases,
 * phases and the encoded table. A new kind of job implements {@link
 * dev.keymine.engine.driver.JobKind}.
 *
 * <p>Runs on the driver.
 */
package dev.keymine.engine.driver;
