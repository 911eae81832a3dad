/**
 * The events of a history, and their file format.
 *
 * <p>Runs in the history test.
 */
package dev.keymine.testing.history.record;
