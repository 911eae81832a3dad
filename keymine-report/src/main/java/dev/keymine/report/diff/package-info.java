/**
 * Compares two results by what each implies about the items of the other.
 *
 * <p>Runs on coordinators and in the CLI.
 */
package dev.keymine.report.diff;
