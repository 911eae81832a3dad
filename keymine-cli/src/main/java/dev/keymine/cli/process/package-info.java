/**
 * The standard streams, environment variables and exit statuses of the process.
 *
 * <p>Runs in the CLI.
 */
package dev.keymine.cli.process;
