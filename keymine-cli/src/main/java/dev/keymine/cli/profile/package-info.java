/**
 * The {@code profile} and {@code explain} commands, on an engine in this process or on a cluster.
 *
 * <p>Runs in the CLI.
 */
package dev.keymine.cli.profile;
