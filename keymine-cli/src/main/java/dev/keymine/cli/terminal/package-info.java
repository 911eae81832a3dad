/**
 * Progress lines, job statuses and tables for a terminal.
 *
 * <p>Runs in the CLI.
 */
package dev.keymine.cli.terminal;
