/**
 * Requests and replies between nodes, and their relaying through a third node.
 *
 * <p>Runs on every node.
 */
package dev.keymine.engine.transport;
