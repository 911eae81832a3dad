/**
 * Seeded tables whose results are known.
 *
 * <p>Runs in the history test.
 */
package dev.keymine.testing.history.table;
