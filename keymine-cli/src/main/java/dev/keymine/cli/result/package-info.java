/**
 * Prints, queries and compares results, from a local file or through the HTTP API.
 *
 * <p>Runs in the CLI.
 */
package dev.keymine.cli.result;
