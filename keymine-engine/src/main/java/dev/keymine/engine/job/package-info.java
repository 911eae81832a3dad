/**
 * The options, progress and outcome of a job, as the engine and its host exchange them.
 *
 * <p>Used on the driver, on workers and by the host.
 */
package dev.keymine.engine.job;
