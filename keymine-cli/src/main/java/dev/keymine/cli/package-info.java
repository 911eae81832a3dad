/**
 * The entry point of {@code keymine}, which selects a subcommand and reports its errors.
 *
 * <p>Runs in every process.
 */
package dev.keymine.cli;
