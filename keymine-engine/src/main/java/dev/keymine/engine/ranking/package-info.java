/**
 * The shapes of a table's columns, with which reports tell identifiers from measures.
 *
 * <p>One worker reads the first rows of one shard when a snapshot is created.
 */
package dev.keymine.engine.ranking;
