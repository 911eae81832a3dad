/**
 * Request and reply between nodes: the {@code Transport} interface, the dispatch of requests to
 * handlers, relaying through a third node, and a transport within one process.
 *
 * <p>Runs on every node.
 */
package dev.keymine.rpc;
