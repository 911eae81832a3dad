/** The messages by which a job reuses an earlier job's baseline, and checks only new rows. */
package dev.keymine.engine.incremental.protocol;
