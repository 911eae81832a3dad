/**
 * Generates tables with known keys and dependencies, for tests and benchmarks.
 *
 * <p>Runs in the CLI.
 */
package dev.keymine.cli.generate;
