/**
 * Selects the reader for the format of a table.
 *
 * <p>Runs on workers.
 */
package dev.keymine.storage;
