/**
 * The base types of all commands.
 *
 * <p>Runs in the CLI.
 */
package dev.keymine.cli.command;
