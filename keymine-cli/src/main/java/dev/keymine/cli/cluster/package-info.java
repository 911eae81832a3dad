/**
 * The commands that run a node, and the launcher of a local cluster. No other CLI package uses the
 * server.
 *
 * <p>Runs in the CLI and in each node process.
 */
package dev.keymine.cli.cluster;
