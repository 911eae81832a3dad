/**
 * Restricts rules to some rows, by adding columns to the encoded shards of one job. Runs on
 * workers; {@code engine.rule} plans the columns.
 */
package dev.keymine.engine.scope;
