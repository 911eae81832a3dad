/**
 * The resources that a worker's operators share: its configuration, its memory pool, and the jobs
 * that have state on it.
 *
 * <p>Runs on every worker.
 */
package dev.keymine.engine.runtime;
