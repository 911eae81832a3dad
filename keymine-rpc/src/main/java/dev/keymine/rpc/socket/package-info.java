/**
 * The {@code Transport} on TCP and TLS: connections, frames, flow control and the detection of
 * silent peers.
 *
 * <p>Runs on every node, on up to four event loop threads.
 */
package dev.keymine.rpc.socket;
