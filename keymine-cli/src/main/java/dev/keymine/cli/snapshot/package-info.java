/**
 * The {@code snapshot} commands, which call the HTTP API.
 *
 * <p>Runs in the CLI.
 */
package dev.keymine.cli.snapshot;
