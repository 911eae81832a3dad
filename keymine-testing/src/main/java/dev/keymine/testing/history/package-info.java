/**
 * The command of the history test, which records what clients observe while nodes fail.
 *
 * <p>Runs beside a cluster, and is not part of a release.
 */
package dev.keymine.testing.history;
