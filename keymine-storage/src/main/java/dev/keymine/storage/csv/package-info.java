/**
 * Infers the dialect of CSV files, and parses them in parallel chunks.
 *
 * <p>Runs on workers.
 */
package dev.keymine.storage.csv;
