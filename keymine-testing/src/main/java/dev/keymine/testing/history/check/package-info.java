/**
 * Checks a recorded history against the documented guarantees.
 *
 * <p>Runs in the history test, after the workload.
 */
package dev.keymine.testing.history.check;
