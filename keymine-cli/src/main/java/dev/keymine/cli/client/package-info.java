/**
 * The options and base classes of the commands that call the HTTP API.
 *
 * <p>Runs in the CLI.
 */
package dev.keymine.cli.client;
