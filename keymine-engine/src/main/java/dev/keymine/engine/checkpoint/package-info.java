/**
 * The replicated log that keeps a job's progress for its next driver. It does not interpret its
 * entries. journal/checkpoint-log.md has the reasons.
 *
 * <p>{@code LogWriter} and {@code LogReader} run on the driver, and {@code LogStore} on every
 * worker.
 */
package dev.keymine.engine.checkpoint;
