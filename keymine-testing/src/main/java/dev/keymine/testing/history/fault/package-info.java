/**
 * Injects process, network and disk faults into a cluster in Linux namespaces.
 *
 * <p>Runs in the history test.
 */
package dev.keymine.testing.history.fault;
