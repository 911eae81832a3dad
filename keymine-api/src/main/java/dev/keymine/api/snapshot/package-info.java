/** The records that define, upload and describe snapshots. Used in every process. */
package dev.keymine.api.snapshot;
