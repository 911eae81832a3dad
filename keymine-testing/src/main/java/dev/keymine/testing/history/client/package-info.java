/**
 * The clients that send the workload and record each request and reply.
 *
 * <p>Runs in the history test.
 */
package dev.keymine.testing.history.client;
