/**
 * The options that several commands share, with their converters and checks.
 *
 * <p>Runs in the CLI.
 */
package dev.keymine.cli.option;
